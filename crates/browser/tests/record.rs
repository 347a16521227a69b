//! What version 0.6 left in browsers must open for good, or their readers get other guards (R9).

#[path = "../src/record.rs"]
mod record;

use record::{BRIDGES, KEPT, Kept, ROSTER, SALT, SCOUTING, Unreadable, decode, encode, full_name};
use shelf_client::carrier::FastRecord;
use shelf_crypto::{Gcm, stretch};

const NETWORK: &[u8] = &[9; 32];
const SEALED: &str = "561cf03bd21cfb246fb77fe8be9966811ed27df15a8bd242f2acb6cbcfdfdfa5\
                      2ec16f3ded63feccb63e3429531e2ca4019f04c8f5ded18fce84bee496a6cb5f\
                      7019507f03f538e29d094cd4e3ba7e83ef096ed323a8d7b2b1ea5324e47198";

#[test]
fn the_names_are_pinned() {
    for (name, is_sealed, end) in [
        (KEPT, false, "open guards"),
        (SCOUTING, false, "open scouting"),
        (ROSTER, true, "sealed roster"),
        (BRIDGES, true, "sealed bridges"),
        (SALT, true, "sealed salt"),
    ] {
        assert_eq!(full_name(NETWORK, is_sealed, name), format!("client 1 7a861bad5937df08 {end}"));
    }
}

#[test]
fn the_records_of_version_0_6_open_with_and_without_a_passphrase() {
    let plain = [&[1; 32][..], &[1], &[2; 32], &[3, 32]].concat();
    let kept: Kept = decode(None, "", &plain).unwrap().unwrap();
    assert_eq!((*kept.secret, kept.guards[0].as_bytes()), ([1; 32], &[2; 32]));
    assert_eq!(kept.visits, FastRecord::after(2, std::time::Duration::from_hours(3 * 24)));

    let seal = |passphrase| Gcm::new(&stretch(passphrase, &[4; 16]).unwrap());
    let (right, name) = (seal("correct horse, café"), full_name(NETWORK, true, KEPT));
    let pinned = data_encoding::HEXLOWER.decode(SEALED.as_bytes()).unwrap();
    for sealed in [&pinned, &encode(Some(&right), &name, &kept)] {
        let opened: Kept = decode(Some(&right), &name, sealed).unwrap().unwrap();
        assert_eq!(encode(None, "", &opened), plain);
    }
    let refusal = decode::<Kept>(Some(&seal("another passphrase")), &name, &pinned);
    assert!(matches!(refusal, Err(Unreadable::WrongPassphrase)));
}
