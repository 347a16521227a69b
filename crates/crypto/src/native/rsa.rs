//! RSA, which only stewards and servers use.
//!
//! Callers choose the input and can time the reply, and the `rsa` crate is open to that
//! (RUSTSEC-2023-0071). AWS-LC blinds the input, runs in constant time and checks its result.
#![allow(unsafe_code, reason = "aws-lc-rs wraps no RSA operation without padding")]

use std::ptr::NonNull;

use aws_lc_rs::signature::{RSA_PSS_2048_8192_SHA384, RsaPublicKeyComponents};
use aws_lc_sys as lc;

/// Checks RSASSA-PSS under the modulus `n` and the exponent `e`, both big-endian.
pub fn pss_sha384_signed(n: &[u8], e: &[u8], message: &[u8], signature: &[u8]) -> bool {
    RsaPublicKeyComponents { n, e }.verify(&RSA_PSS_2048_8192_SHA384, message, signature).is_ok()
}

/// An RSA key that AWS-LC holds, and wipes when it is dropped.
pub struct Signer(NonNull<lc::RSA>);

// SAFETY: AWS-LC's rsa.h allows signing with one key from several threads at once. We call nothing
// else on it until it is dropped.
unsafe impl Send for Signer {}
// SAFETY: as above.
unsafe impl Sync for Signer {}

impl Signer {
    /// Reads and checks a key in PKCS #8.
    pub fn from_der(der: &[u8]) -> Option<Self> {
        let mut input = lc::CBS { data: der.as_ptr(), len: der.len() };
        // SAFETY: `input` covers `der`, which outlives the call. `parsed` is used only if it is not
        // null, and the RSA key has a reference of its own before `parsed` is freed.
        let rsa = unsafe {
            let parsed = NonNull::new(lc::EVP_parse_private_key(&raw mut input));
            let rsa = parsed.map(|parsed| {
                let rsa = lc::EVP_PKEY_get1_RSA(parsed.as_ptr());
                lc::EVP_PKEY_free(parsed.as_ptr());
                rsa
            });
            lc::ERR_clear_error();
            rsa
        };
        NonNull::new(rsa?).map(Self)
    }

    /// `message` to the power of the secret exponent. `None` unless it has the modulus's length
    /// and is less than it.
    pub fn sign<const BYTES: usize>(&self, message: &[u8]) -> Option<[u8; BYTES]> {
        let (mut signature, mut length) = ([0; BYTES], 0);
        // SAFETY: the key is alive, and each pointer comes with the length of its buffer.
        let outcome = unsafe {
            let outcome = lc::RSA_sign_raw(
                self.0.as_ptr(),
                &raw mut length,
                signature.as_mut_ptr(),
                signature.len(),
                message.as_ptr(),
                message.len(),
                lc::RSA_NO_PADDING,
            );
            lc::ERR_clear_error();
            outcome
        };
        (outcome == 1 && length == BYTES).then_some(signature)
    }
}

impl Drop for Signer {
    fn drop(&mut self) {
        // SAFETY: we own one reference, and never use it again.
        unsafe { lc::RSA_free(self.0.as_ptr()) }
    }
}
