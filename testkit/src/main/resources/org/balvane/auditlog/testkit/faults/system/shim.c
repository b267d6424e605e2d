/* An LD_PRELOAD library that offsets a process's wall clock and delays or skips its syncs. See Shim.java. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

struct settings {
    int64_t clock_offset_seconds;
    int64_t sync_delay_micros; /* Negative: report success without syncing. */
};

static const volatile struct settings *settings;
static int (*real_clock_gettime)(clockid_t, struct timespec *);

__attribute__((constructor)) static void map_settings(void) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    int descriptor = open(getenv("AUDITLOG_SHIM_FILE"), O_RDONLY | O_CLOEXEC);
    settings = mmap(NULL, sizeof *settings, PROT_READ, MAP_SHARED, descriptor, 0);
    if (settings == MAP_FAILED) {
        abort();
    }
    close(descriptor);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = real_clock_gettime(clock, now);
    if (clock == CLOCK_REALTIME) {
        now->tv_sec += settings->clock_offset_seconds;
    }
    return result;
}

int gettimeofday(struct timeval *now, void *zone) {
    (void)zone;
    struct timespec precise;
    int result = clock_gettime(CLOCK_REALTIME, &precise);
    TIMESPEC_TO_TIMEVAL(now, &precise);
    return result;
}

time_t time(time_t *output) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    if (output != NULL) {
        *output = now.tv_sec;
    }
    return now.tv_sec;
}

static int run_sync(long system_call, int descriptor) {
    int64_t delay_micros = settings->sync_delay_micros;
    if (delay_micros < 0) {
        return 0;
    }
    if (delay_micros > 0) {
        usleep(delay_micros);
    }
    return syscall(system_call, descriptor);
}

int fsync(int descriptor) {
    return run_sync(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    return run_sync(SYS_fdatasync, descriptor);
}
