/*
 * Preloaded into a node, this records what fsync and fdatasync have made durable. VolatileDisk reads that record when it cuts the power.
 *
 * A node's folder is $POWER_DATA/NODE, and its record is $POWER_RECORD/NODE, which holds:
 *
 *   INODE-BIRTH   a file's synced bytes, or a folder's synced entries as lines of "f|d INODE-BIRTH name"
 *   trigger       if it exists, the node deletes it and kills itself at the next sync of a path that contains its text
 *   ignored       if it exists, a sync of a path that contains its text does nothing, as if the program lacked that call
 *
 * Nothing else counts as durable: not O_SYNC, not msync, and not the name of a new file whose folder has not been synced.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

enum { ID_BYTES = 64, LOCKS = 64, PAGE_BYTES = 4096, LONGEST_SYNC_MICROS = 15000 };

/* Two syncs of one file must reach the record in order. */
static pthread_mutex_t locks[LOCKS] = {[0 ... LOCKS - 1] = PTHREAD_MUTEX_INITIALIZER};

static void require(int holds, const char *what) {
  if (!holds) {
    perror(what);
    abort();
  }
}

/* The time of birth tells a file from an earlier one with the same inode. */
static int identify(int folder, const char *name, struct statx *status, char *id) {
  if (statx(folder, name, AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS | STATX_BTIME, status) != 0) return 0;
  require(status->stx_mask & STATX_BTIME, "the file system keeps no times of birth");
  snprintf(id, ID_BYTES, "%llu-%lld", status->stx_ino, status->stx_btime.tv_sec * 1000000000LL + status->stx_btime.tv_nsec);
  return 1;
}

static int is_named_by(int record, const char *setting, const char *path) {
  char text[PATH_MAX] = "";
  int file = openat(record, setting, O_RDONLY | O_CLOEXEC);
  if (file < 0) return 0;
  ssize_t length = read(file, text, sizeof text - 1);
  close(file);
  return length > 0 && strstr(path, text) != NULL;
}

/* The bytes are read before this pause and recorded after it, so that a sync covers nothing that was written while it ran. */
static void take_time(void) { usleep(random() % LONGEST_SYNC_MICROS); }

/* Returns 0 if an entry was renamed or deleted meanwhile. */
static int list(const char *link, FILE *out) {
  DIR *folder = opendir(link);
  require(folder != NULL, link);
  int is_whole = 1;
  for (struct dirent *entry; is_whole && (entry = readdir(folder));) {
    struct statx status;
    char id[ID_BYTES];
    if (strcmp(entry->d_name, ".") == 0 || strcmp(entry->d_name, "..") == 0) continue;
    is_whole = identify(dirfd(folder), entry->d_name, &status, id);
    if (is_whole) fprintf(out, "%c %s %s\n", S_ISDIR(status.stx_mode) ? 'd' : 'f', id, entry->d_name);
  }
  closedir(folder);
  return is_whole;
}

static void record_folder(const char *link, int record, const char *id) {
  char draft[ID_BYTES + 8];
  snprintf(draft, sizeof draft, "%s.draft", id);
  for (int is_whole = 0; !is_whole;) {
    FILE *out = fdopen(openat(record, draft, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600), "w");
    require(out != NULL, draft);
    is_whole = list(link, out);
    require(fclose(out) == 0, draft);
  }
  take_time();
  require(renameat(record, draft, record, id) == 0, id);
}

static size_t read_up_to(int file, char *bytes, size_t length) {
  size_t filled = 0;
  for (ssize_t count; filled < length && (count = pread(file, bytes + filled, length - filled, filled)) > 0;) filled += count;
  return filled;
}

/* A kill leaves some of the changed pages recorded, as a real sync that is cut short would. */
static void record_file(int fd, const char *link, size_t size, int record, const char *id) {
  /* Closing a second descriptor would end the process's locks on the file, so one is opened only if need be. */
  int source = (fcntl(fd, F_GETFL) & O_ACCMODE) == O_WRONLY ? open(link, O_RDONLY | O_CLOEXEC) : fd;
  int target = openat(record, id, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  char *present = malloc(size + 1), *recorded = malloc(size + 1);
  require(source >= 0 && target >= 0 && present && recorded, id);
  size = read_up_to(source, present, size);
  size_t known = read_up_to(target, recorded, size);
  take_time();
  for (size_t at = 0; at < size; at += PAGE_BYTES) {
    size_t length = size - at < PAGE_BYTES ? size - at : PAGE_BYTES;
    if (at + length > known || memcmp(present + at, recorded + at, length) != 0) {
      require(pwrite(target, present + at, length, at) == (ssize_t)length, id);
    }
  }
  require(ftruncate(target, size) == 0, id);
  free(present);
  free(recorded);
  close(target);
  if (source != fd) close(source);
}

static void record_sync(int fd, const char *link, int record) {
  struct statx status;
  char id[ID_BYTES];
  require(identify(fd, "", &status, id), link);
  pthread_mutex_t *lock = &locks[status.stx_ino % LOCKS];
  pthread_mutex_lock(lock);
  require(identify(fd, "", &status, id), link); /* The file may have grown during the wait. */
  if (S_ISDIR(status.stx_mode)) {
    record_folder(link, record, id);
  } else {
    record_file(fd, link, status.stx_size, record, id);
  }
  pthread_mutex_unlock(lock);
}

int fsync(int fd) {
  const char *data = getenv("POWER_DATA");
  char link[32], path[PATH_MAX] = "", record_path[2 * PATH_MAX];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  size_t prefix = data ? strlen(data) : 0;
  if (!data || readlink(link, path, sizeof path - 1) < 0 || strncmp(path, data, prefix) != 0 || path[prefix] != '/') {
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd);
  }
  const char *node = path + prefix + 1;
  snprintf(record_path, sizeof record_path, "%s/%.*s", getenv("POWER_RECORD"), (int)strcspn(node, "/"), node);
  int record = open(record_path, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  require(record >= 0, record_path);
  if (is_named_by(record, "trigger", node) && unlinkat(record, "trigger", 0) == 0) kill(getpid(), SIGKILL);
  if (!is_named_by(record, "ignored", node)) record_sync(fd, link, record);
  close(record);
  return 0;
}

int fdatasync(int fd) { return fsync(fd); }
