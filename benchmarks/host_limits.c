// What this host can do at best, with every core that the program may use. It prints JSON.
//
//     cc -O2 -march=native -pthread benchmarks/host_limits.c -o host_limits && ./host_limits FOLDER
//
// Each figure is the best of several tries. FOLDER is on the disk that is to be timed.

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#ifdef __AVX512F__
enum { LANES = 16 };
#else
enum { LANES = 8 };
#endif
enum { TRIES = 3, CHAINS = 12, CHUNK_BYTES = 1 << 18, OWN_BYTES = 1 << 28 };
typedef float Vector __attribute__((vector_size(4 * LANES)));

// One thread's memory, and both ends of its connection.
typedef struct {
    char *memory;
    int sender, receiver;
    double (*step)(void *);
    double until, done;
} Thread;

static const char *folder;
static volatile float sink = 0.5f;

static void require(int holds, const char *what) {
    if (!holds) perror(what), exit(1);
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

// Each step below does a little work, and returns its operations or bytes.

static double multiply_add(void *unused) {
    enum { TURNS = 1 << 20 };
    Vector chains[CHAINS], factor = (Vector){0} + sink;
    for (int chain = 0; chain < CHAINS; chain++) chains[chain] = factor + (float)chain;
    for (int turn = 0; turn < TURNS; turn++)
#pragma GCC unroll 12
        for (int chain = 0; chain < CHAINS; chain++) chains[chain] = chains[chain] * factor + factor;
    for (int chain = 0; chain < CHAINS; chain++) require(chains[chain][0] > 0, "multiply-adds");
    return 2.0 * LANES * CHAINS * TURNS;
}

static double read_memory(void *thread) {
    Vector *words = (Vector *)((Thread *)thread)->memory, sum = {0};
    for (size_t at = 0; at < OWN_BYTES / sizeof(Vector); at += 4)
        sum += (words[at] + words[at + 1]) + (words[at + 2] + words[at + 3]);
    for (int lane = 0; lane < LANES; lane++) require(sum[lane] > 0, "memory");
    return OWN_BYTES;
}

// A thread reads what it has sent itself, so the bytes stay in its cache.
static double use_loopback(void *thread) {
    Thread *own = thread;
    ssize_t sent = send(own->sender, own->memory, CHUNK_BYTES, MSG_DONTWAIT);
    require(sent > 0 && recv(own->receiver, own->memory, sent, MSG_WAITALL) == sent, "loopback");
    return sent;
}

static double write_disk(void *thread) {
    int file = open(folder, O_TMPFILE | O_WRONLY, 0600);
    require(write(file, ((Thread *)thread)->memory, OWN_BYTES) == OWN_BYTES && !fsync(file), folder);
    close(file);
    return OWN_BYTES;
}

static void *repeat(void *thread) {
    Thread *own = thread;
    for (own->done = 0; now() < own->until;) own->done += own->step(own);
    return NULL;
}

static double best_rate(Thread *threads, int count, double (*step)(void *)) {
    double best = 0;
    for (int try = 0; try < TRIES; try++) {
        pthread_t ids[count];
        double began = now(), done = 0;
        for (int at = 0; at < count; at++) {
            threads[at].step = step, threads[at].until = began + 1;
            require(!pthread_create(&ids[at], NULL, repeat, &threads[at]), "a thread");
        }
        for (int at = 0; at < count; at++) pthread_join(ids[at], NULL), done += threads[at].done;
        double rate = done / (now() - began);
        if (rate > best) best = rate;
    }
    return best;
}

static void prepare(Thread *thread) {
    thread->memory = aligned_alloc(1 << 21, OWN_BYTES);
    require(thread->memory != NULL, "memory");
    madvise(thread->memory, OWN_BYTES, MADV_HUGEPAGE);
    memset(thread->memory, 0x3f, OWN_BYTES);

    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    struct sockaddr *name = (struct sockaddr *)&address;
    socklen_t size = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    require(!bind(listener, name, size) && !listen(listener, 1) && !getsockname(listener, name, &size), "listen");
    thread->sender = socket(AF_INET, SOCK_STREAM, 0);
    require(!connect(thread->sender, name, size), "connect");
    thread->receiver = accept(listener, NULL, NULL);
    close(listener);
}

int main(int count, char **arguments) {
    folder = count > 1 ? arguments[1] : ".";
    cpu_set_t allowed;
    sched_getaffinity(0, sizeof allowed, &allowed);
    int cores = CPU_COUNT(&allowed);
    Thread threads[cores];
    for (int at = 0; at < cores; at++) prepare(&threads[at]);
    printf("{\"cores\": %d", cores);
    printf(", \"flops\": %.4g", best_rate(threads, cores, multiply_add));
    printf(", \"memory\": %.4g", best_rate(threads, cores, read_memory));
    printf(", \"loopback\": %.4g", best_rate(threads, cores, use_loopback));
    printf(", \"disk\": %.4g}\n", best_rate(threads, 1, write_disk));
}
