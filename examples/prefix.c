/* Saves a prompt's blocks, and streams them back through two buffers. It is valid C and C++. See docs/c.md. */
#include <kvkeep.h>
#include <stdio.h>
#include <string.h>

enum { BLOCKS = 8, BLOCK_BYTES = 1 << 16, BATCH = 2 };

static char state[BLOCKS][BLOCK_BYTES], staging[BATCH][BLOCK_BYTES];

int main(int argc, char **argv) {
    kvkeep_config config = {0};
    config.masters = argc > 1 ? argv[1] : "127.0.0.1:7100";
    config.tenant = "acme";
    kvkeep_client *cache;
    char reason[200];
    if (kvkeep_open(KVKEEP_ABI, &config, &cache, reason, sizeof reason)) {
        fprintf(stderr, "%s\n", reason);
        return 1;
    }

    /* A real key is a hash of the model and of all the tokens up to its block's end. */
    char names[BLOCKS][16];
    kvkeep_key keys[BLOCKS];
    kvkeep_slice blocks[BLOCKS];
    for (int i = 0; i < BLOCKS; i++) {
        memset(state[i], 'a' + i, BLOCK_BYTES);
        keys[i].data = names[i];
        keys[i].size = (size_t)snprintf(names[i], sizeof names[i], "block-%d", i);
        blocks[i].data = state[i];
        blocks[i].size = BLOCK_BYTES;
    }

    kvkeep_request save = {0};
    save.kind = "save_prefix";
    save.keys = keys;
    save.slices = blocks;
    save.key_count = save.buffer_count = BLOCKS;
    kvkeep_free(kvkeep_run(cache, &save));

    /* One lookup serves all the reads. */
    kvkeep_request lookup = {0};
    lookup.kind = "open_load";
    lookup.keys = keys;
    lookup.key_count = BLOCKS;
    kvkeep_result *found = kvkeep_run(cache, &lookup);

    kvkeep_slice buffers[BATCH] = {{staging[0], BLOCK_BYTES}, {staging[1], BLOCK_BYTES}};
    kvkeep_request next = {0};
    next.kind = "read_prefix";
    next.load = found->load;
    next.slices = buffers;
    size_t right = 0;
    for (bool is_whole = true; is_whole && next.first < found->leading_hits;) {
        size_t left = found->leading_hits - next.first;
        next.buffer_count = left < BATCH ? left : (size_t)BATCH;
        kvkeep_result *batch = kvkeep_run(cache, &next);
        /* An engine would now copy these to its GPU, and compute whatever comes after a short read. */
        for (size_t i = 0; i < batch->leading_hits; i++) right += !memcmp(staging[i], state[next.first++], BLOCK_BYTES);
        is_whole = batch->leading_hits == next.buffer_count;
        kvkeep_free(batch);
    }
    printf("loaded %zu of %d blocks\n", right, BLOCKS);
    kvkeep_free(found);
    kvkeep_close(cache);
    return 0;
}
