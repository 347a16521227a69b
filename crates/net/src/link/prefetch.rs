//! Asks the processor for memory ahead of its use.
//!
//! A relay comes back to each circuit a few times a second, when none of it is cached any more.
//! One miss takes as long as encrypting a reader's cell, but many can be under way at once.

const LINE_BYTES: usize = 64;

/// Starts to load `value` into the cache. It reads nothing, so `value` may be locked.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let lines = start.addr() / LINE_BYTES..(start.addr() + size_of_val(value)).div_ceil(LINE_BYTES);
    lines.for_each(|line| prefetch_line(start.with_addr(line * LINE_BYTES)));
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "stable Rust has no portable prefetch")]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has this instruction, and it never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
#[inline]
fn prefetch_line(_address: *const i8) {}
