//! Publishes the same content several times, so that taking one copy's holders hides nothing.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use shelf_format::{
    FileKey,
    feed::{Keys, Page},
    layout::{About, Kind, PIECE_BYTES},
};
use tokio::io::AsyncWriteExt;

use super::PostError;
use crate::{Client, Draft, Progress, Publication};

/// The keys of `count` copies of a story, starting with `key`, and its size.
pub(super) async fn of_story(
    client: &Client,
    key: FileKey,
    count: usize,
) -> Result<(Keys, u64), PostError> {
    let story = client.open(&key).await?;
    let About { name, kind, size } = story.about();
    let publish = |draft| copy(client, &story, draft);
    Ok((apart(client, vec![key], count, || Draft::new(name, *kind), publish).await?, *size))
}

/// The keys of `count` copies of a page.
pub(super) async fn of_page(client: &Client, page: &Page, count: usize) -> Result<Keys, PostError> {
    let (content, progress) = (&page.encode(), &Progress::default());
    let publish = |draft| async move { Ok(client.publish(draft, &content[..], progress).await?) };
    apart(client, Vec::new(), count, || Draft::new("", Kind::File), publish).await
}

/// Adds copies to `keys` until there are `count`. Each avoids the stripes of those before it,
/// since one lost stripe would take all the copies that share it.
async fn apart<F: Future<Output = Result<FileKey, PostError>>>(
    client: &Client,
    mut keys: Vec<FileKey>,
    count: usize,
    draft: impl Fn() -> Draft,
    publish: impl Fn(Draft) -> F,
) -> Result<Keys, PostError> {
    let mut avoid = BTreeSet::new();
    while keys.len() < count {
        if let Some(last) = keys.last() {
            let stacks: Vec<_> = client.open(last).await?.stacks().try_collect().await?;
            avoid.extend(stacks.iter().flat_map(|stack| *stack.stripes()));
        }
        keys.push(publish(Draft { avoid: avoid.clone(), ..draft() }).await?);
    }
    Keys::new(keys).ok_or(PostError::Copies)
}

async fn copy(client: &Client, story: &Publication, draft: Draft) -> Result<FileKey, PostError> {
    let progress = Progress::default();
    let (mut pipe, source) = tokio::io::duplex(4 * PIECE_BYTES);
    // After a failed read the pipe stays open, so that no shortened copy is published.
    let read = async {
        let mut parts = story.read(0..story.about().size);
        while let Some(part) = parts.try_next().await? {
            // A write fails only after the publish has, which says why.
            if pipe.write_all(&part).await.is_err() {
                break;
            }
        }
        let _ = pipe.shutdown().await;
        Ok::<_, PostError>(())
    };
    let publish = client.publish(draft, source, &progress);
    Ok(tokio::try_join!(read, async { Ok(publish.await?) })?.1)
}
