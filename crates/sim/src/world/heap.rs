//! Tunes glibc's allocator for many worlds at once, each with gigabytes of disks in small pages.
#![allow(unsafe_code, reason = "no crate that we use wraps these calls")]

/// Otherwise a thread's heap grows by one page for each `mprotect`, and every such call stops all
/// the other threads (journal/test-time.md).
pub(super) fn grow_in_large_steps() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it takes no pointers.
    unsafe {
        libc::mallopt(libc::M_TOP_PAD, 64 << 20);
        libc::mallopt(libc::M_MMAP_THRESHOLD, 32 << 20);
    }
}

/// Otherwise each thread's heap would stay at its largest. This stops all threads once for each free
/// stretch, so it waits until the program holds a gigabyte for each core.
pub(super) fn return_freed_memory() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    if resident_kib().is_some_and(|kib| kib < cores << 20) {
        return;
    }
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it takes no pointers, and touches only memory that is free.
    unsafe {
        libc::malloc_trim(0);
    }
}

fn resident_kib() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse().ok()
}
