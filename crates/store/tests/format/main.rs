//! Reads a store with nothing but `docs/reference/storage.md`, which pins the format.

mod hints;

use std::{fs, sync::Arc};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use shelf_format::{Pass, Stripe, signing::SigningKey};
use shelf_store::{Disk, FileDisk, Store, StoreKey};

const SEED: [u8; 32] = [1; 32];
const SLOTS: usize = 510;
const FIRST_SLOT: usize = 3 * 4096;
const LEN: usize = FIRST_SLOT + SLOTS * 36_864 + 4096;

fn decrypt(key: &[u8], text_and_tag: &[u8]) -> Option<Vec<u8>> {
    let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).unwrap());
    let nonce = Nonce::assume_unique_for_key([0; 12]);
    Some(key.open_in_place(nonce, Aad::empty(), &mut text_and_tag.to_vec()).ok()?.to_vec())
}

fn open_page(key: &[u8; 32], offset: usize, page: &[u8]) -> Option<Vec<u8>> {
    let (salt, rest) = page.split_at(16);
    let input = [&(offset as u64).to_le_bytes(), salt].concat();
    decrypt(blake3::keyed_hash(key, &input).as_bytes(), rest)
}

fn sealed_page(image: &[u8], offset: usize) -> Vec<u8> {
    let store_key = blake3::derive_key("lanternshelf store key", &SEED);
    open_page(&store_key, offset, &image[offset..][..4096]).unwrap()
}

#[test]
fn the_disk_holds_what_the_specification_says_and_nothing_more() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("blocks");
    let disk = Arc::new(FileDisk::create(&path, LEN as u64).unwrap());
    let key = StoreKey::derive(&SigningKey::from_seed(SEED));
    let stripe = Stripe::padded(&[], &[2; 32]);
    let block = stripe.block(5, Pass::from_seed([3; 32]).stamp(&stripe.name()));
    Store::create(disk, &key, [4; 32]).unwrap().put(std::slice::from_ref(&block)).unwrap();
    let image = fs::read(&path).unwrap();
    let padded = |content: &[u8]| [content, &vec![0; 4064 - content.len()]].concat();

    let header = padded([1, 32_768, SLOTS as u32].map(u32::to_le_bytes).as_flattened());
    assert_eq!(sealed_page(&image, 0), header);
    assert_eq!(sealed_page(&image, LEN - 4096), header);

    let table = [sealed_page(&image, 4096), sealed_page(&image, 8192)].concat();
    let entries = table.as_chunks().0.iter().copied().map(u64::from_le_bytes).enumerate();
    let used: Vec<_> = entries.filter(|(_, entry)| *entry != 0).collect();
    let [(slot, position)] = used[..] else { panic!("one slot is used") };
    assert_eq!(position, block.address.position());

    let offset = FIRST_SLOT + slot * 36_864;
    let label = sealed_page(&image, offset);
    let (data_key, data_tag) = (&label[289..321], &label[321..337]);
    let (pass, signature) = (block.stamp.pass.0.0, block.stamp.signature.0);
    let (name, proof) = (stripe.name().0, block.proof.as_flattened());
    let fields = [&name[..], &[5], proof, &pass, signature.as_flattened(), data_key, data_tag];
    assert_eq!(label, padded(&fields.concat()));
    let data = [&image[offset + 4096..][..32_768], data_tag].concat();
    assert_eq!(decrypt(data_key, &data).unwrap(), block.data);
}

#[test]
fn a_file_has_one_user_and_is_not_durable_once_deleted() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("blocks");
    let disk = FileDisk::create(&path, 4096).unwrap();
    assert!(FileDisk::open(&path).is_err() && FileDisk::create(&path, 4096).is_err());
    disk.sync().unwrap();
    fs::remove_file(&path).unwrap();
    assert!(disk.sync().is_err());
}
