//! What a repeat pays when its content, or its checkpoint, has changed since the first try.

use shelf_client::{Likeness, Reuse};

use super::*;

/// The draft of `content`, as a later state of the source that held `first`.
fn revised(reporter: &Reporter, first: &[u8], name: &str, content: &[u8]) -> Draft {
    let ticket = draft(first).ticket;
    let saved = reporter.checkpoints.load(&ticket.unwrap()).unwrap();
    let mut likeness = Likeness::to_checkpoint(&saved, name, Kind::File);
    content.chunks(77_777).for_each(|part| likeness.push(part));
    Draft { name: name.into(), ticket, reuse: likeness.reuse(), ..draft(content) }
}

/// Returns the key, what was quoted, and what was paid.
pub(super) async fn pay(reporter: &Reporter, draft: Draft, content: &[u8]) -> (FileKey, u32, u32) {
    let (due, before) = (reporter.due(&draft.plan()).await, reporter.home.unspent());
    let (draft, progress) = (Draft { due_max: Some(due), ..draft }, Progress::default());
    let key = reporter.home.client.publish_from(draft, || Some(content), &progress).await.unwrap();
    (key, due, before - reporter.home.unspent())
}

#[test]
fn a_repeat_builds_only_on_what_it_still_holds_and_pays_no_more_than_its_quote() {
    World::run(1, async |world| {
        let cluster = patient(&world, 12);
        let reporter = Reporter::new(&cluster, 64).await;
        for case in ["longer", "struck out", "shorter", "renamed"] {
            let first = world.random_bytes(4 * STRIPE + 1000);
            reporter.upload_only(&cluster, &first).await;
            let (mut name, mut content) = ("file", first.to_vec());
            match case {
                "longer" => content.extend(world.random_bytes(STRIPE)),
                "struck out" => content[3 * STRIPE] ^= 1,
                "shorter" => content.truncate(4 * STRIPE + 999),
                _ => name = "memo",
            }
            let draft = revised(&reporter, &first, name, &content);
            let (key, due, paid) = pay(&reporter, draft, &content).await;
            assert_eq!((due, paid), if case == "longer" { (3, 3) } else { (5, 5) }, "{case}");
            assert!(cluster.fetch(&key).await.unwrap() == content);

            // Its key may be out by now, so only the very same content shares its salt.
            let again = revised(&reporter, &first, name, &content);
            assert_eq!(pay(&reporter, again, &content).await, (key, 0, 0), "{case}");
            content.push(0);
            assert_eq!(revised(&reporter, &first, name, &content).reuse, Reuse::Nothing);
        }
    });
}

#[test]
fn a_publish_whose_credit_has_gone_since_its_quote_pays_nothing() {
    World::run(2, async |world| {
        let cluster = patient(&world, 12);
        let (reporter, content) =
            (Reporter::new(&cluster, 8).await, world.random_bytes(STRIPE + 1));
        let (client, progress) = (&reporter.home.client, Progress::default());
        reporter.publish(&content).await.unwrap();
        let quoted =
            Draft { due_max: Some(reporter.due(&draft(&content).plan()).await), ..draft(&content) };
        let work = client.begin(&quoted.plan()).await.unwrap();
        client.remove_checkpoint(quoted.ticket.unwrap()).await;
        let outcome = work.publish(quoted, || Some(&content[..]), &progress).await;
        assert!(matches!(outcome, Err(PublishError::CostRose)));
        assert_eq!(reporter.home.unspent(), 8 - 2);
    });
}

/// As after a snapshot of the whole disk is rolled back, which leaves no trace on the file.
#[test]
#[should_panic(expected = "B5341:")]
fn known_bug_b5341_a_checkpoint_from_a_backup_does_not_resume_what_was_redacted_since() {
    World::run(3, async |world| {
        let cluster = patient(&world, 12);
        let reporter = Reporter::new(&cluster, 64).await;
        let first = world.random_bytes(12 * STRIPE);
        let ticket = draft(&first).ticket.unwrap();
        let backup = async {
            while reporter.home.unspent() == 64 {
                sleep(SECOND / 10).await;
            }
            reporter.checkpoints.load(&ticket).unwrap()
        };
        let ((), backup) = tokio::join!(reporter.upload_only(&cluster, &first), backup);
        reporter.checkpoints.remove(&ticket);
        reporter.checkpoints.append(&ticket, &backup).unwrap();

        let mut content = first.to_vec();
        content[12 * STRIPE - 1] ^= 1;
        let reuse = revised(&reporter, &first, "file", &content).reuse;
        assert!(reuse == Reuse::Nothing, "B5341: it goes on with the old salt");
    });
}
