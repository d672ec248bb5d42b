// Uses every field and function of the header against a cluster of two groups: calls MASTERS FOLDER SILENT_ADDRESS.
#include <kvkeep.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <future>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#define CHECK(condition) ((condition) ? void() : (std::fprintf(stderr, "line %d: %s\n", __LINE__, #condition), std::exit(1)))

using Result = std::unique_ptr<kvkeep_result, decltype(&kvkeep_free)>;
using Strings = std::vector<std::string>;

static std::string masters, folder;

static kvkeep_client *open(kvkeep_config config) {
    config.masters = config.masters ? config.masters : masters.c_str();
    config.tenant = config.tenant ? config.tenant : "c";
    config.timeout = config.timeout ? config.timeout : 60;
    kvkeep_client *client;
    CHECK(kvkeep_open(KVKEEP_ABI, &config, &client, nullptr, 0) == KVKEEP_OK);
    return client;
}

// A request with its arrays.
struct Call {
    std::vector<kvkeep_key> keys;
    std::vector<kvkeep_slice> slices;

    Call(const Strings &names, Strings *buffers) {
        for (auto &name : names) keys.push_back({name.data(), name.size()});
        for (size_t i = 0; buffers && i < buffers->size(); i++) slices.push_back({(*buffers)[i].data(), (*buffers)[i].size()});
    }

    kvkeep_request fill(kvkeep_request request) {
        request.keys = keys.data(), request.key_count = keys.size(), request.slices = slices.data();
        request.buffer_count = slices.size() / std::max<size_t>(request.slices_per_buffer, 1);
        return request;
    }
};

static Result run(kvkeep_client *client, kvkeep_request request, const Strings &keys, Strings *buffers = nullptr) {
    Call call(keys, buffers);
    request = call.fill(request);
    return {kvkeep_run(client, &request), kvkeep_free};
}

static void fulfil(void *promise, kvkeep_result *result) {
    std::unique_ptr<std::promise<Result>>(static_cast<std::promise<Result> *>(promise))->set_value({result, kvkeep_free});
}

static std::pair<uint64_t, std::future<Result>> submit(kvkeep_client *client, kvkeep_request request, Call call) {
    auto promise = new std::promise<Result>;
    auto future = promise->get_future();
    request = call.fill(request);
    return {kvkeep_submit(client, &request, fulfil, promise), std::move(future)};
}

static bool is(const Result &result, std::vector<kvkeep_status> statuses) {
    std::vector<kvkeep_status> got;
    for (size_t i = 0; i < result->count; i++) got.push_back(result->answers[i].status);
    return result->error == KVKEEP_OK && got == statuses;
}

static bool refuses(const Result &result, const char *reason) {
    return result->error == KVKEEP_BAD_ARGUMENT && !result->count && std::string(result->message).find(reason) != std::string::npos;
}

static void objects(kvkeep_client *client) {
    Strings layers = {"kk", "vvv"}, whole = {"......"};
    CHECK(is(run(client, {.kind = "put", .slices_per_buffer = 2, .copies = 2}, {"a"}, &layers), {KVKEEP_SAVED}));
    CHECK(is(run(client, {.kind = "put"}, {"a"}, &whole), {KVKEEP_EXISTS}));
    auto got = run(client, {.kind = "get"}, {"a"}, &whole);
    CHECK(is(got, {KVKEEP_HIT}) && got->answers[0].size == 5 && got->answers[0].origin == KVKEEP_NODE && whole[0] == "kkvvv.");
    CHECK(!got->load && !*got->message);
    CHECK(is(run(client, {.kind = "exists"}, {"b", "a"}), {KVKEEP_MISS, KVKEEP_HIT}));
    for (auto other : {open({.tenant = "other"}), open({.encrypt = true})}) {
        CHECK(is(run(other, {.kind = "get"}, {"a"}, &whole), {KVKEEP_MISS}));
        kvkeep_close(other);
    }
    CHECK(is(run(client, {.kind = "remove"}, {"a", "b"}), {KVKEEP_REMOVED, KVKEEP_MISS}));
    auto declined = run(client, {.kind = "put", .ttl = 10, .keep = 100}, {"brief"}, &whole);
    CHECK(is(declined, {KVKEEP_DECLINED}) && *declined->message);
}

static void prefixes(kvkeep_client *client) {
    Strings keys = {"p0", "p1", "p2", "p3"}, head = {"00", "11"}, tail = {"22"}, one = {".."}, other = {".."};
    CHECK(is(run(client, {.kind = "save_prefix"}, {"p0", "p1"}, &head), {KVKEEP_SAVED, KVKEEP_SAVED}));
    CHECK(is(run(client, {.kind = "save_prefix", .skipped = 1}, {"p1", "p2"}, &tail), {KVKEEP_SAVED}));
    CHECK(run(client, {.kind = "match_prefix"}, keys)->leading_hits == 3);

    auto opened = submit(client, {.kind = "open_load", .expected_bytes = 8}, {keys, nullptr}).second.get();
    CHECK(opened->leading_hits == 3 && opened->answers[2].size == 2);
    auto early = submit(client, {.kind = "read_prefix", .load = opened->load, .first = 1}, {{}, &one});
    auto late = submit(client, {.kind = "read_prefix", .load = opened->load, .first = 2}, {{}, &other});
    CHECK(early.second.get()->leading_hits == 1 && late.second.get()->leading_hits == 1 && one[0] + other[0] == "1122");

    auto cache = folder + "/local", disk = folder + "/disk";
    auto near = open({.local_cache = cache.c_str(), .local_cache_size = 16 << 20, .no_peers = true});
    CHECK(run(near, {.kind = "prefetch"}, keys)->leading_hits == 3);
    Strings three(3, "..");
    auto loaded = run(near, {.kind = "load_prefix"}, {"p0", "p1", "p2"}, &three);
    CHECK(loaded->leading_hits == 3 && loaded->answers[2].origin == KVKEEP_LOCAL && three == Strings({"00", "11", "22"}));
    // A load may be freed after its client.
    opened = run(near, {.kind = "open_load"}, keys);
    kvkeep_close(near);
    opened.reset();
    auto lender = open({.disk = disk.c_str(), .disk_size = 64 << 20, .listen = "127.0.0.1:0"});
    CHECK(is(run(lender, {.kind = "put"}, {"lent"}, &one), {KVKEEP_SAVED}) && std::filesystem::exists(disk));
    kvkeep_close(lender);
}

static void groups(kvkeep_client *client) {
    Strings keys = {"g0", "g1", "g2"}, blocks = {"0", "1"};
    CHECK(is(run(client, {.kind = "save_prefix", .group = 1}, {"g0", "g1"}, &blocks), {KVKEEP_SAVED, KVKEEP_SAVED}));
    CHECK(run(client, {.kind = "match_prefix"}, keys)->leading_hits == 0);
    // A group that answers late is left out.
    auto chosen = run(client, {.kind = "choose"}, keys);
    for (int tries = 0; tries < 100 && !chosen->matched; tries++) chosen = run(client, {.kind = "choose"}, keys);
    CHECK(chosen->source == 1 && chosen->matched == 2 && chosen->held == (chosen->target == 1 ? 2 : 0));
}

static void threads(kvkeep_client *client) {
    std::vector<std::jthread> threads;
    for (char letter = 'a'; letter < 'e'; letter++) {
        threads.emplace_back([=] {
            for (int i = 0; i < 10; i++) {
                Strings key = {letter + std::to_string(i)}, body = {std::string(300000 + i, letter)}, got = {std::string(300000 + i, 0)};
                CHECK(is(run(client, {.kind = "put"}, key, &body), {KVKEEP_SAVED}));
                CHECK(is(run(client, {.kind = "get"}, key, &got), {KVKEEP_HIT}) && got == body);
            }
        });
    }
}

static void mistakes(kvkeep_client *client) {
    Strings body = {"x"};
    CHECK(refuses(run(client, {}, {"m"}), "kind is NULL"));
    CHECK(refuses(run(client, {.kind = "fetch"}, {"m"}), "no call named"));
    CHECK(refuses(run(client, {.kind = "put"}, {""}, &body), "a key must be"));
    CHECK(refuses(run(client, {.kind = "put"}, {"m", "n"}, &body), "2 keys"));
    CHECK(refuses(run(client, {.kind = "put", .timeout = NAN}, {"m"}, &body), "timeout"));
    CHECK(refuses(run(client, {.kind = "get", .recompute_rate = -1}, {"m"}, &body), "recompute_rate"));
    CHECK(refuses(run(client, {.kind = "put", .copies = 257}, {"m"}, &body), "copies"));
    CHECK(refuses(run(client, {.kind = "save_prefix", .pin = true, .skipped = 1}, {"m", "n"}, &body), "pin"));
    CHECK(refuses(run(client, {.kind = "load_prefix"}, {"p0"}, &body), "its object is 2"));
    CHECK(refuses(run(client, {.kind = "read_prefix"}, {}, &body), "load is NULL"));
    CHECK(refuses(run(nullptr, {.kind = "exists"}, {"m"}), "client is NULL"));
    CHECK(refuses(submit(client, {.kind = "put"}, {{""}, &body}).second.get(), "a key must be"));
    kvkeep_key key = {"m", 1};
    for (kvkeep_slice slice : {kvkeep_slice{nullptr, 1}, kvkeep_slice{body[0].data(), size_t(-1)}}) {
        kvkeep_request request = {.kind = "put", .keys = &key, .key_count = 1, .slices = &slice, .buffer_count = 1};
        CHECK(refuses({kvkeep_run(client, &request), kvkeep_free}, "a slice"));
    }
    CHECK(is(run(client, {.kind = "exists"}, {"m"}), {KVKEEP_MISS}));

    char reason[12];
    kvkeep_client *none = client;
    kvkeep_config config = {.masters = masters.c_str(), .tenant = "c"};
    CHECK(kvkeep_open(KVKEEP_ABI + 1, &config, &none, reason, sizeof reason) == KVKEEP_BAD_CONFIG);
    CHECK(!none && std::string(reason) == "the program");
    auto missing = folder + "/missing";
    config.credentials = missing.c_str();
    CHECK(kvkeep_open(KVKEEP_ABI, &config, &none, reason, sizeof reason) == KVKEEP_REFUSED);

    if (!fork()) _exit(run(client, {.kind = "exists"}, {"m"})->error);
    int status;
    CHECK(wait(&status) > 0 && WEXITSTATUS(status) == KVKEEP_CLOSED);
}

static void outage(const char *silent_master) {
    Strings buffer = {"x"};
    auto client = open({.masters = silent_master, .timeout = 3600});
    auto late = run(client, {.kind = "get", .timeout = 0.05}, {"a"}, &buffer);
    CHECK(is(late, {KVKEEP_UNAVAILABLE}) && *late->message);
    auto cancelled = submit(client, {.kind = "get"}, {{"a"}, &buffer}), left = submit(client, {.kind = "get"}, {{"a"}, &buffer});
    kvkeep_cancel(client, cancelled.first);
    CHECK(is(cancelled.second.get(), {KVKEEP_UNAVAILABLE}));
    kvkeep_close(client);
    CHECK(left.second.get()->leading_hits == 0 && buffer[0] == "x");
}

int main(int, char **argv) {
    masters = argv[1], folder = argv[2];
    auto client = open({.rack = "r1"});
    objects(client), prefixes(client), groups(client), threads(client), mistakes(client);
    kvkeep_close(client);
    outage(argv[3]);
}
