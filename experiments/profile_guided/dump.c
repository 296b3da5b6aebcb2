// A benchmark's processes are killed at its end, so each writes its profile after a minute.
#include <pthread.h>
#include <signal.h>
#include <unistd.h>

void __gcov_dump(void);

static void* dump_later(void* unused) {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, NULL);
  sleep(60);
  __gcov_dump();
  return unused;
}

static void start(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, dump_later, NULL);
}

__attribute__((constructor)) static void start_in_every_process(void) {
  start();
  pthread_atfork(NULL, NULL, start);
}
