//! What a folder's repeat pays when another version has built another search index for it.

use std::io::Write;

use shelf_client::{CHECKPOINT_HEADER_BYTES, Folder, Likeness, Rehearsal, Reuse};
use shelf_format::{
    folder::{Manifest, Units},
    ranged::Ranged,
};

use super::{changes::pay, *};

const TICKET: Ticket = [5; 32];

/// A folder of one file, whose index is made of the byte `index`.
fn tree(name: &str, file: &[u8], index: u8) -> Vec<u8> {
    let (mut manifest, mut stream) = (Manifest::default(), Vec::new());
    manifest.push_in(None, name.as_bytes(), Some(file.len() as u64)).unwrap();
    let mut units = Units::new(|part| stream.write_all(part)).unwrap();
    units.begin_file(name.as_bytes(), file.len() as u64).unwrap();
    units.content(file).unwrap();
    (0..3).for_each(|_| units.search_block(&[index; 1000]).unwrap());
    units.finish(&manifest).unwrap();
    stream
}

fn folder_draft(reporter: &Reporter, stream: &[u8]) -> Draft {
    draft_from_disk(reporter, stream, true)
}

/// The draft that the SDK would make of `stream`.
fn draft_from_disk(reporter: &Reporter, stream: &[u8], is_untouched: bool) -> Draft {
    let saved = reporter.checkpoints.load(&TICKET).unwrap();
    let mut likeness = Likeness::to_checkpoint(&saved, "leak", Kind::Folder);
    let mut rehearsal = Rehearsal::of_checkpoint(&saved, "leak", None);
    let mut meter = Meter::new("leak", Kind::Folder).unwrap();
    for part in stream.chunks(77_777) {
        if likeness.needs_more() {
            likeness.push(part);
        }
        rehearsal.push(part);
        meter.push(part);
    }
    let reuse = if likeness.needs_rehearsal() {
        rehearsal.finish(|| is_untouched)
    } else {
        likeness.reuse()
    };
    let draft = Draft { ticket: Some(TICKET), reuse, ..Draft::new("leak", Kind::Folder) };
    draft.of_stripes(meter.finish())
}

/// Leaves the checkpoint as 0.7 and 0.8 wrote it, with no hash of the source alone.
fn make_checkpoint_old(reporter: &Reporter) {
    let mut saved = reporter.checkpoints.load(&TICKET).unwrap();
    let records = saved.chunks_mut(CHECKPOINT_HEADER_BYTES);
    records.filter(|it| it.ends_with(&[0; 12])).for_each(|sent| sent[89..].fill(0));
    reporter.checkpoints.remove(&TICKET);
    reporter.checkpoints.append(&TICKET, &saved).unwrap();
}

#[test]
fn b5051_a_folder_with_another_index_pays_only_for_the_loads_that_hold_it() {
    for is_old in [false, true] {
        World::run(1, async |world| {
            let cluster = patient(&world, 12);
            let reporter = Reporter::new(&cluster, 64).await;
            let file = world.random_bytes(6 * STRIPE + 1000);
            let first = tree("film", &file, 1);
            reporter.upload_draft_only(&cluster, folder_draft(&reporter, &first), &first).await;
            if is_old {
                make_checkpoint_old(&reporter);
            }
            assert_eq!(folder_draft(&reporter, &first).reuse, Reuse::ALL);

            // Whatever else differs, nothing is built on what went up (PUB16).
            for at in [0, 3 * STRIPE, 5 * STRIPE] {
                let mut edited = file.to_vec();
                edited[at] ^= 1;
                let reuse = folder_draft(&reporter, &tree("film", &edited, 2)).reuse;
                assert_eq!(reuse, Reuse::Nothing, "an edit at {at}");
            }
            // B5422: beside an old checkpoint, only the disk's times show these.
            let mut edited = file.to_vec();
            *edited.last_mut().unwrap() ^= 1;
            for other in [tree("film", &edited, 1), tree("tape", &file, 1)] {
                assert_eq!(draft_from_disk(&reporter, &other, !is_old).reuse, Reuse::Nothing);
            }

            let second = tree("film", &file, 2);
            let (key, due, paid) = pay(&reporter, folder_draft(&reporter, &second), &second).await;
            assert_eq!((due, paid), (1, 1));
            // B5420: its key may never have reached the reporter.
            let again = pay(&reporter, folder_draft(&reporter, &second), &second).await;
            assert_eq!(again, (key.clone(), 0, 0));
            assert_eq!(folder_draft(&reporter, &tree("film", &file, 3)).reuse, Reuse::Nothing);
            let folder =
                Folder::open(&reporter.home.client.open(&key).await.unwrap()).await.unwrap();
            let index = folder.index().unwrap().read_many(&[0..1, 2999..3000]).await;
            assert_eq!(index.unwrap(), [&[2][..], &[2]]);
        });
    }
}
