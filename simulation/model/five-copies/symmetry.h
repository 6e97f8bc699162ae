/*
 * Renumbers the nodes of group.pml after each step, so that states which differ only in their
 * numbering are mostly stored once. No rule looks at a node's number, so any renumbering is sound,
 * and a poor one costs only time. Compile with -DNO_SYMMETRY to see that the verdicts are the same.
 */
#include <stddef.h>

typedef unsigned char Byte;

/* Each replica is `numbers` bytes that name no node, and then `sets` masks of nodes. */
static inline void renumber(Byte *replicas, int nodes, int stride, int numbers, int sets,
                            Byte **shared, int sharedSets, Byte *names) {
  const unsigned long odd = 0x9E3779B97F4A7C15UL;
  unsigned long own[8], key[8];
  Byte to[8], image[256], was[1024], named[8];
  int a, b, f, moved = 0;

  for (a = 0; a < nodes; a++) {
    unsigned long h = 0;
    for (f = 0; f < numbers; f++) h = h * 31 + replicas[a * stride + f];
    for (f = 0; f < sharedSets; f++) h = h * 31 + (*shared[f] >> a & 1);
    h *= odd;
    key[a] = own[a] = h ^ h >> 29;
  }
  /* A node's key also takes in whom its sets name, and whose sets name it. */
  for (b = 0; b < nodes; b++) {
    for (f = 0; f < sets; f++) {
      for (unsigned set = replicas[b * stride + numbers + f]; set; set &= set - 1) {
        a = __builtin_ctz(set);
        unsigned long h = (own[a] * 3 + own[b] + f * 2 + (a == b)) * odd;
        h ^= h >> 31;
        key[a] += h;
        key[b] += h * odd;
      }
    }
  }
  for (a = 0; a < nodes; a++) {
    for (to[a] = b = 0; b < nodes; b++) to[a] += key[b] < key[a] || (key[b] == key[a] && b < a);
    moved |= to[a] != a;
  }
  if (!moved) return;

  image[0] = 0;
  for (f = 1; f < 1 << nodes; f++) image[f] = image[f & (f - 1)] | 1 << to[__builtin_ctz(f)];
  memcpy(was, replicas, nodes * stride);
  memcpy(named, names, nodes);
  for (a = 0; a < nodes; a++) {
    Byte *replica = memcpy(replicas + to[a] * stride, was + a * stride, stride);
    for (f = numbers; f < numbers + sets; f++) replica[f] = image[replica[f]];
    names[to[a]] = named[a];
  }
  for (f = 0; f < sharedSets; f++) *shared[f] = image[*shared[f]];
}

#ifdef NO_SYMMETRY
#define RENUMBER()
#else
#define RENUMBER()                                                                        \
  renumber((Byte *) now.r, sizeof now.r / sizeof now.r[0], sizeof now.r[0],               \
           offsetof(struct Replica, votes), sizeof now.r[0] - offsetof(struct Replica, votes), \
           (Byte *[]) {&now.members[0], &now.members[1], &now.victims, &now.firstOut}, 4, nameOf)
#endif
