//! The two back ends must agree, or a crafted message would tell browsers from other readers, and
//! show them another roster or feed.

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};
use sha2::{Digest, Sha512};

use crate::{native, portable};

const LENGTHS: [usize; 9] = [0, 1, 15, 16, 17, 255, 1600, 4097, 70_000];

fn bytes(rng: &mut StdRng, count: usize) -> Vec<u8> {
    let mut bytes = vec![0; count];
    rng.fill_bytes(&mut bytes);
    bytes
}

fn flipped<T: AsMut<[u8]>>(mut bytes: T, bit: usize) -> T {
    bytes.as_mut()[bit / 8] ^= 1 << (bit % 8);
    bytes
}

/// The numbers from 0 to 19, and from p - 1 to 2^255 - 1, each with and without the top bit.
fn edges_of_the_field() -> Vec<[u8; 32]> {
    let number = |low: u8, rest: u8| std::array::from_fn(|at| if at == 0 { low } else { rest });
    let all = (0..20).map(|low| number(low, 0)).chain((0xec..=0xff).map(|low| number(low, 0xff)));
    all.flat_map(|it| [it, flipped(it, 255)]).collect()
}

#[track_caller]
fn both_accept(key: &[u8; 32], message: &[u8], signature: &[u8]) -> bool {
    let verdict = native::ed25519_signed(key, message, signature);
    assert_eq!(
        portable::ed25519_signed(key, message, signature),
        verdict,
        "{key:x?} {signature:x?}"
    );
    verdict
}

#[test]
fn ciphers_give_the_same_bytes_and_refuse_the_same() {
    let rng = &mut StdRng::seed_from_u64(1);
    for length in LENGTHS {
        let (key, nonce, header, text) =
            (rng.random(), rng.random(), bytes(rng, length % 40), bytes(rng, length));
        let (ours, theirs) = (native::Gcm::new(&key), portable::Gcm::new(&key));
        let (mut first, mut second) = (text.clone(), text.clone());
        let tag = ours.encrypt(nonce, &header, &mut first);
        assert!(theirs.encrypt(nonce, &header, &mut second) == tag && first == second);
        let longer = |bytes: &[u8]| [bytes, &[0]].concat();
        for (nonce, header, sealed, tag) in [
            (flipped(nonce, 95), &header, &first, tag),
            (nonce, &longer(&header), &first, tag),
            (nonce, &header, &longer(&first), tag),
            (nonce, &header, &first, flipped(tag, length % 128)),
        ] {
            assert!(!ours.decrypt(nonce, header, &mut sealed.clone(), &tag));
            assert!(!theirs.decrypt(nonce, header, &mut sealed.clone(), &tag));
        }
        assert!(ours.decrypt(nonce, &header, &mut first, &tag) && first == text);
        assert!(theirs.decrypt(nonce, &header, &mut second, &tag) && second == text);

        native::apply_key_stream(&key, &mut first);
        portable::apply_key_stream(&key, &mut second);
        assert!(first == second && (first != text || length == 0));
    }
}

#[test]
fn signatures_are_the_same_and_no_altered_one_passes() {
    let rng = &mut StdRng::seed_from_u64(2);
    for length in LENGTHS {
        let (seed, message) = (rng.random(), bytes(rng, length));
        let (ours, theirs) =
            (native::Ed25519Key::from_seed(&seed), portable::Ed25519Key::from_seed(&seed));
        let (key, signature) = (ours.public(), ours.sign(&message));
        assert_eq!((theirs.public(), theirs.sign(&message)), (key, signature));
        assert!(both_accept(&key, &message, &signature));
        for cut in [&signature[..0], &signature[..63], &[&signature[..], &[0]].concat()] {
            assert!(!both_accept(&key, &message, cut));
        }
        if length == 17 {
            assert!((0..512).all(|bit| !both_accept(&key, &message, &flipped(signature, bit))));
            assert!((0..256).all(|bit| !both_accept(&flipped(key, bit), &message, &signature)));
        }
    }
}

#[test]
fn a_signature_with_the_groups_order_added_passes_neither() {
    let key = native::Ed25519Key::from_seed(&[3; 32]);
    let mut signature = key.sign(b"text");
    for _ in 0..15 {
        let mut carry = 1;
        for (byte, added) in signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            carry += u16::from(*byte) + u16::from(added);
            (*byte, carry) = (carry as u8, carry >> 8);
        }
        assert!(!both_accept(&key.public(), b"text", &signature));
    }
}

/// Libraries differ on these, since RFC 8032 lets them multiply by the cofactor or not.
#[test]
fn points_of_small_or_mixed_order_get_the_same_verdict() {
    let mut verdicts = [0; 2];
    for (secret, nonce) in [(0u8, 0u8), (5, 0), (0, 7), (5, 7)] {
        let (secret, nonce) = (Scalar::from(secret), Scalar::from(nonce));
        let points = |of| EIGHT_TORSION.map(|it| (EdwardsPoint::mul_base(of) + it).compress().0);
        for key in points(&secret) {
            for point in points(&nonce) {
                let hash = Sha512::digest([&point[..], &key, b"text"].concat());
                let proof = nonce + Scalar::from_bytes_mod_order_wide(&hash.0) * secret;
                let signature = [point, proof.to_bytes()].concat();
                verdicts[usize::from(both_accept(&key, b"text", &signature))] += 1;
            }
        }
    }
    assert!(verdicts.iter().all(|count| *count > 20), "{verdicts:?}");
}

#[test]
fn second_spellings_of_points_get_the_same_verdict() {
    let small = EIGHT_TORSION.map(|it| it.compress().0);
    let mut accepted = 0;
    for odd in edges_of_the_field() {
        for plain in small {
            for (key, point) in [(odd, plain), (plain, odd)] {
                let passes = both_accept(&key, b"text", &[point, [0; 32]].concat());
                assert!(!passes || small.contains(&odd));
                accepted += usize::from(passes);
            }
        }
    }
    assert!(accepted > 0);
}

#[test]
fn x25519_agrees_and_refuses_the_same_shares() {
    let rng = &mut StdRng::seed_from_u64(4);
    let small = EIGHT_TORSION.map(|it| it.to_montgomery().0);
    for other in [&small[..], &edges_of_the_field(), &rng.random::<[[u8; 32]; 20]>()].concat() {
        let seed = rng.random();
        let (ours, theirs) =
            (native::X25519Key::from_seed(&seed), portable::X25519Key::from_seed(&seed));
        assert_eq!((ours.public(), ours.agree(&other)), (theirs.public(), theirs.agree(&other)));
        assert!(!small.contains(&other) || ours.agree(&other).is_none());
    }
}

#[test]
fn either_end_of_the_hybrid_exchange_may_be_either_back_end() {
    let groups = [native::X25519MLKEM768, portable::X25519MLKEM768];
    let spoiled = |share: &[u8]| {
        let lattice = &share[..share.len() - 32];
        [vec![], share[1..].to_vec(), [share, &[0]].concat(), [lattice, &[0; 32]].concat()]
    };
    for [client, server] in [groups, [groups[1], groups[0]]] {
        let started = client.start().unwrap();
        let share = started.pub_key().to_vec();
        let answer = server.start_and_complete(&share).unwrap();
        let secret = started.complete(&answer.pub_key).unwrap();
        assert_eq!(secret.secret_bytes(), answer.secret.secret_bytes());

        let out_of_range = [&[0xff; 2], &share[2..]].concat();
        for share in spoiled(&share).into_iter().chain([out_of_range]) {
            assert!(server.start_and_complete(&share).is_err());
        }
        for share in spoiled(&answer.pub_key) {
            assert!(client.start().unwrap().complete(&share).is_err());
        }
    }
}

#[test]
fn both_offer_the_same_tls() {
    let [ours, theirs] = [native::tls_provider(), portable::tls_provider()].map(|it| {
        let suites = Vec::from_iter(it.cipher_suites.iter().map(|suite| {
            let common = &suite.tls13().unwrap().common;
            (
                common.suite,
                common.confidentiality_limit,
                common.hash_provider.hash(b"a").as_ref().to_vec(),
            )
        }));
        (suites, Vec::from_iter(it.kx_groups.iter().map(|group| group.name())))
    });
    assert_eq!(ours, theirs);
}
