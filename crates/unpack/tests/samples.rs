//! Each sample packs a made-up identity key. The usual tools wrote the archives.

use std::{fs, io};

use rand::{Rng, SeedableRng, rngs::StdRng};
use shelf_unpack::{GAVE_UP, Sought, for_each_part, packs_secret};

fn samples() -> Vec<(String, Vec<u8>)> {
    let folder = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples")).unwrap();
    let read =
        |file: fs::DirEntry| (format!("{:?}", file.file_name()), fs::read(file.path()).unwrap());
    let mut samples: Vec<_> = folder.map(|file| read(file.unwrap())).collect();
    samples.sort();
    assert_eq!(samples.len(), 16);
    samples
}

fn finds(mut bytes: &[u8]) -> bool {
    packs_secret(&mut bytes, Sought::default()).unwrap()
}

fn noise(bytes: usize) -> Vec<u8> {
    StdRng::seed_from_u64(1).random_iter().take(bytes).collect()
}

#[test]
fn each_kind_is_opened_wherever_it_lies() {
    let noise = noise(600 << 10);
    assert!(!finds(&noise));
    for (name, sample) in samples() {
        assert!(finds(&sample), "{name}");
        for offset in ((256 << 10) - 150..(256 << 10) + 2).step_by(7) {
            assert!(finds(&[&noise[..offset], &sample, &noise[offset..]].concat()), "{name}");
        }
    }
}

#[test]
fn no_part_hides_the_next_whether_it_is_whole_or_cut_short() {
    let count = |mut bytes: &[u8]| {
        let mut count = 0;
        for_each_part(&mut bytes, 0, &mut |_, part| {
            let mut bytes = Vec::new();
            let _ = part.read_to_end(&mut bytes);
            count += usize::from(bytes.ends_with(b"the end"));
        });
        count
    };
    let mut last = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::best());
    std::io::Write::write_all(&mut last, &b"the end".repeat(20)).unwrap();
    let last = last.finish().unwrap();
    for (name, sample) in samples() {
        for cut in [sample.len() / 4, sample.len() / 2, sample.len()] {
            assert!(count(&[&sample[..cut], b"-", &last].concat()) > 0, "{name} at {cut}");
        }
    }
}

#[test]
fn a_file_of_many_bzip2_streams_is_unpacked_about_once() {
    let stream = fs::read(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/note.bz2")).unwrap();
    let unpacked = |mut bytes: &[u8]| {
        let mut total = 0;
        for_each_part(&mut bytes, 0, &mut |_, part| {
            let mut bytes = Vec::new();
            let _ = io::copy(part, &mut bytes);
            total += bytes.len();
        });
        total
    };
    let (one, many) = (unpacked(&stream), stream.repeat(50));
    for file in [&many[..], &many[..many.len() - 30], &[&many[..], b"other bytes"].concat()] {
        assert!((49 * one..=51 * one).contains(&unpacked(file)));
    }
}

#[test]
fn damage_causes_no_panic() {
    let mut random = StdRng::seed_from_u64(2);
    for (_, sample) in samples() {
        for _ in 0..1000 {
            let mut damaged = sample.clone();
            for _ in 0..random.random_range(1..4) {
                damaged[random.random_range(0..sample.len())] = random.random();
            }
            // Damage can make a header ask for too much memory.
            let outcome = packs_secret(&mut &damaged[..], Sought::default());
            assert!(outcome.err().is_none_or(|error| error.kind() == GAVE_UP));
        }
    }
}

#[test]
fn small_numbers_and_zeros_are_not_unpacked_as_lzma() {
    let table = [[93, 40, 100, 0].map(i32::to_le_bytes).concat(), vec![0; 4096]].concat();
    for_each_part(&mut &table[..], 0, &mut |_, _| panic!("the table was taken for a part"));
}

/// Anyone can unpack what follows the damage, so a secret there would be out.
#[test]
fn b411_a_7z_with_late_damage_is_not_called_free_of_secrets() {
    // 300 MiB of zeros from `7z -mx1`, with 8 bytes changed near the end. A second layer shrinks it.
    let mut archive: &[u8] = include_bytes!("damaged-300.7z.gz");
    assert_eq!(packs_secret(&mut archive, Sought::default()).unwrap_err().kind(), GAVE_UP);
}

fn note() -> Vec<u8> {
    let (packed, mut note) = (include_bytes!("samples/note.gz"), Vec::new());
    io::copy(&mut flate2::read::GzDecoder::new(&packed[..]), &mut note).unwrap();
    assert!(shelf_format::secrets::are_in(&note));
    note
}

#[test]
fn a_secret_is_found_in_an_object_of_git() {
    let (note, mut object) = (note(), Vec::new());
    let blob = [format!("blob {}\0", note.len()).as_bytes(), &note].concat();
    let mut packed = flate2::read::ZlibEncoder::new(&blob[..], flate2::Compression::best());
    io::copy(&mut packed, &mut object).unwrap();
    assert!(finds(&object));

    // A pack, in which it follows a blob and a difference of each kind.
    let other = b"\x78\x9c\x4b\x04\x00\x00\x62\x00\x62";
    let start = [
        b"# v2 git bundle\n\nPACK\0\0\0\x02\0\0\0\x04\x31",
        &other[..],
        b"\x61\x80\x01",
        other,
        b"\x71",
        &[9; 20],
        other,
    ]
    .concat();
    assert!(finds(&[&start, &b"\xb1\x85\x01"[..], &object].concat()) && !finds(&start));
}

#[test]
fn a_secret_is_found_in_a_data_address() {
    let digits = data_encoding::BASE64.encode(&note());
    let page = format!("<a href=\"data:text/plain;base64,{digits}\">note</a>");
    assert!(finds(page.as_bytes()));
}
