#include "node/server/locked_code.h"

#include <link.h>
#include <sys/mman.h>

#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <span>

namespace gimbal {
namespace {

int LockSegments(dl_phdr_info* object, size_t /*size*/, void* all_locked) {
  // Most of each library never runs, and need not be read.
  const bool is_program = object->dlpi_name[0] == '\0';
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as numbers.
    const auto* start = reinterpret_cast<const void*>(object->dlpi_addr + segment.p_vaddr);
    if (is_program && (segment.p_flags & PF_X) && getenv("K_TEXT")) {
      constexpr uintptr_t kHuge = 2 << 20;
      const uintptr_t from = (uintptr_t(start) + kHuge - 1) & ~(kHuge - 1);
      const size_t size = ((uintptr_t(start) + segment.p_memsz) & ~(kHuge - 1)) - from;
      void* room =
          mmap(nullptr, size + kHuge, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      void* copy = (void*)((uintptr_t(room) + kHuge - 1) & ~(kHuge - 1));
      madvise(copy, size, MADV_HUGEPAGE);
      memcpy(copy, (void*)from, size);
      mprotect(copy, size, PROT_READ | PROT_EXEC);
      mremap(copy, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, (void*)from);
    }
    if (mlock2(start, segment.p_memsz, is_program ? 0 : MLOCK_ONFAULT) != 0) {
      *static_cast<bool*>(all_locked) = false;
    }
  }
  return 0;
}

}  // namespace

bool LockCodeInMemory() {
  bool all_locked = true;
  dl_iterate_phdr(LockSegments, &all_locked);
  return all_locked;
}

}  // namespace gimbal
