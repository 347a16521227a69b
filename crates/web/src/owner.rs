//! The running client and a source in review, as the reading side takes them.

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use shelf_client::{Client, feeds::Story};
use shelf_format::folder::Manifest;
use shelf_reading::{Draft, Owner};
use shelf_sdk::{Address, Feeds, Service, Status, source::Source};

pub struct Local(pub Arc<Service>);

pub struct InReview(pub Arc<Source>);

impl Owner for Local {
    fn client(&self) -> &Client {
        self.0.client()
    }

    fn feeds(&self) -> &Feeds {
        self.0.feeds()
    }

    fn status(&self) -> Status {
        self.0.status()
    }

    fn follow_all(&self, addresses: Vec<Address>) -> BoxFuture<'_, anyhow::Result<()>> {
        async move { Ok(self.0.follow_all(addresses).await?) }.boxed()
    }

    fn unfollow(&self, address: Address) -> BoxFuture<'_, anyhow::Result<bool>> {
        async move { Ok(self.0.unfollow(&address).await?) }.boxed()
    }

    fn is_kept(&self, story: &Story) -> bool {
        self.0.is_kept(story)
    }
}

impl Draft for InReview {
    fn name(&self) -> &str {
        &self.0.name
    }

    fn size(&self) -> Option<u64> {
        self.0.size()
    }

    fn manifest(&self) -> Option<&Manifest> {
        Some(&self.0.folder()?.manifest)
    }

    fn read_file(&self, entry: Option<usize>) -> anyhow::Result<Vec<u8>> {
        Ok(self.0.read_file(entry)?)
    }
}
