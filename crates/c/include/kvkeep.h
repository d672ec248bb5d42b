/* kvkeep's client for C and C++. Link with -lkvkeep_c, of the same release as this header. See docs/c.md.
 *
 * A fault in the cluster is a status in a result. Only a caller's mistake is an error, and it changes nothing.
 * Any thread may use a client or a load. In a structure that the caller fills in, zero means the default. */
#ifndef KVKEEP_H
#define KVKEEP_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* Rises whenever a structure here changes. `kvkeep_open` refuses a program that was built for another. */
#define KVKEEP_ABI 1

typedef struct kvkeep_client kvkeep_client;
/* A streaming load that has had its lookup. */
typedef struct kvkeep_load kvkeep_load;

typedef enum kvkeep_error {
    KVKEEP_OK = 0,
    /* A bad key, count, size or option. */
    KVKEEP_BAD_ARGUMENT = 1,
    /* A bad setting, or a disk that can't be lent. */
    KVKEEP_BAD_CONFIG = 2,
    /* The cluster refuses the credential or the request. */
    KVKEEP_REFUSED = 3,
    /* The client is closed, or was made before a fork. */
    KVKEEP_CLOSED = 4,
    /* The system refused a thread or a descriptor. */
    KVKEEP_NO_RESOURCES = 5
} kvkeep_error;

typedef enum kvkeep_status {
    KVKEEP_SAVED = 1,
    /* The key keeps its earlier bytes. */
    KVKEEP_EXISTS = 2,
    /* Another put of this key is under way. */
    KVKEEP_BUSY = 3,
    /* Not stored, or with a keep, not kept. */
    KVKEEP_DECLINED = 4,
    KVKEEP_HIT = 5,
    KVKEEP_MISS = 6,
    KVKEEP_REMOVED = 7,
    /* No answer could be had. A put or a remove may or may not have taken effect. */
    KVKEEP_UNAVAILABLE = 8
} kvkeep_status;

typedef enum kvkeep_origin { KVKEEP_LOCAL = 1, KVKEEP_PEER = 2, KVKEEP_NODE = 3 } kvkeep_origin;

/* The Python client's settings of the same names. */
typedef struct kvkeep_config {
    /* Required: the cluster file's absolute path, or its lines. On loopback, "host:port,host:port" will do. */
    const char *masters;
    /* Required. */
    const char *tenant;
    const char *credentials;
    const char *rack;
    /* Seconds for a whole call. The default is 5. */
    double timeout;
    /* Bytes a second that the caller could compute itself. */
    double recompute_rate;
    const char *local_cache;
    uint64_t local_cache_size;
    const char *disk;
    uint64_t disk_size;
    size_t disk_group;
    const char *listen;
    const char *advertise;
    /* Keeps the local cache from the tenant's other machines. */
    bool no_peers;
    bool encrypt;
    /* The ttl of this client's saves counts from the last load or save of their chain. */
    bool renew_ttl;
} kvkeep_config;

typedef struct kvkeep_key {
    const void *data;
    size_t size;
} kvkeep_key;

typedef struct kvkeep_slice {
    void *data;
    size_t size;
} kvkeep_slice;

/* One call. Only its buffers' memory must outlast `kvkeep_submit`. */
typedef struct kvkeep_request {
    /* "put", "get", "remove", "exists", "exists_locally", "origins", "save_prefix", "load_prefix", "match_prefix",
     * "prefix_origins", "prefetch", "choose", "open_load" or "read_prefix". */
    const char *kind;
    const kvkeep_key *keys;
    size_t key_count;
    /* A buffer is `slices_per_buffer` slices in a row, such as one for each layer. The default is 1. */
    const kvkeep_slice *slices;
    size_t buffer_count;
    size_t slices_per_buffer;
    /* The line of the cluster file, from 0. A remove goes to every group. */
    size_t group;
    double timeout;
    double recompute_rate;

    /* For "put" and "save_prefix". Times are in seconds. */
    double ttl;
    double keep;
    uint32_t copies;
    bool pin;
    /* For "save_prefix": so many leading keys of the chain are left out. */
    size_t skipped;

    /* For "open_load": about how many bytes will be read. */
    uint64_t expected_bytes;
    /* For "read_prefix": the buffers take this load's blocks, from `first` on. */
    const kvkeep_load *load;
    size_t first;
} kvkeep_request;

typedef struct kvkeep_answer {
    kvkeep_status status;
    /* Of a hit: where its bytes came from, and its object's size. "exists" and "match_prefix" give neither. */
    kvkeep_origin origin;
    uint64_t size;
} kvkeep_answer;

typedef struct kvkeep_result {
    /* One for each buffer, or for each key of a request without buffers. There are none after an error. */
    const kvkeep_answer *answers;
    size_t count;
    size_t leading_hits;
    /* After "open_load". It belongs to this result, and freeing that ends the load and its reads. */
    const kvkeep_load *load;
    /* After "choose": the groups to load from and to save in, each with how many leading blocks it has. Send a save that
     * has a keep or a pin to `source`. */
    size_t source, matched, target, held;
    kvkeep_error error;
    /* The error, or why a key was unavailable or declined. Otherwise it is empty. */
    const char *message;
} kvkeep_result;

/* Returns at once: the cluster need not be up. `abi` is KVKEEP_ABI. After an error `*client` is NULL, and as much of the
 * reason as fits is in `message`, which may be NULL. */
kvkeep_error kvkeep_open(uint32_t abi, const kvkeep_config *config, kvkeep_client **client, char *message, size_t size);

/* Ends the submitted requests, and frees the client. No other call may be using it, and no callback may call this. */
void kvkeep_close(kvkeep_client *client);

/* Runs a request to its end. The result is never NULL, and nothing touches the buffers afterwards. */
kvkeep_result *kvkeep_run(const kvkeep_client *client, const kvkeep_request *request);

/* Owns the result. It runs on one of the client's threads or within `kvkeep_submit`, and must not block or throw. */
typedef void (*kvkeep_callback)(void *context, kvkeep_result *result);

/* Starts a request, and calls `on_done` exactly once, also after an error. Returns a ticket for `kvkeep_cancel`. */
uint64_t kvkeep_submit(const kvkeep_client *client, const kvkeep_request *request, kvkeep_callback on_done, void *context);

/* Ends a submitted request now, with what it has so far. Once this returns, nothing touches its buffers. */
void kvkeep_cancel(const kvkeep_client *client, uint64_t ticket);

/* NULL is allowed. */
void kvkeep_free(kvkeep_result *result);

#ifdef __cplusplus
}
#endif
#endif
