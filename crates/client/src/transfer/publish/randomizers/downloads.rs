//! Downloading a chosen stripe, checking it, and keeping it in case it is chosen again.

use std::sync::Arc;

use bytes::Bytes;
use shelf_format::{STRIPE_DATA_BYTES, Stripe, StripeName, looks_random};

use super::{Choice, Drawn, Picker, Randomizer, Tried};
use crate::transfer::{reading::Reading, session::Trouble};

/// Downloads that one publish keeps for repeating.
const KEPT_MAX: usize = 16;
/// Another stripe is as good, so a download is not tried for long.
const DOWNLOAD_FAILURES_MAX: u32 = 3;

impl Picker {
    /// The chosen stripe, from memory if this publish has kept it.
    pub(super) async fn download(&self, choice: Choice) -> Result<Tried<Randomizer>, Trouble> {
        let name = choice.name;
        // On a small store, many stacks choose the same stripe at once.
        let download = self.drawn.lock().download_of(name);
        let first = download.try_lock();
        if first.is_err() {
            drop(download.lock().await);
        }
        if let Some((_, data, _)) = self.drawn.lock().kept.iter().find(|(it, ..)| it.name == name) {
            return Ok(Ok(Randomizer { name, data: data.clone() }));
        }
        let data = self.read(name).await?.inspect(|data| self.keep(choice, data));
        if let Some(appointed) = &self.appointed {
            appointed.note_download(choice.by, data.is_ok());
        }
        Ok(data.map(|data| Randomizer { name, data }))
    }

    /// A stripe is [`Trouble::Wrong`] if it is not what its name says, or does not look random.
    pub(super) async fn read(&self, name: StripeName) -> Result<Tried<Bytes>, Trouble> {
        let (stripes, bytes) = ([name], 0..STRIPE_DATA_BYTES as u32);
        let mut reading = Reading::new(&self.session, &stripes, bytes, DOWNLOAD_FAILURES_MAX);
        loop {
            let data = match reading.next().await {
                Ok(data) => data,
                Err(why @ (Trouble::Refused(_) | Trouble::Wrong)) => return Ok(Err(why)),
                Err(stall) => return Err(stall),
            };
            let inspect = move || {
                let sound =
                    data.len() == STRIPE_DATA_BYTES && Stripe::encode(data.clone()).name() == name;
                sound.then(|| looks_random(&data).then_some(data))
            };
            match self.session.host().blocking(inspect).await {
                Some(Some(data)) => {
                    reading.accept();
                    return Ok(Ok(data));
                }
                Some(None) => return Ok(Err(Trouble::Wrong)),
                None => {}
            }
        }
    }

    fn keep(&self, choice: Choice, data: &Bytes) {
        let kept = &mut self.drawn.lock().kept;
        if kept.len() < KEPT_MAX
            && kept.iter().all(|(kept, ..)| kept.name != choice.name)
            && let Some(permit) = self.stock.room_to_keep()
        {
            kept.push((choice, data.clone(), permit));
        }
    }
}

impl Drawn {
    fn download_of(&mut self, name: StripeName) -> Arc<tokio::sync::Mutex<()>> {
        self.downloads.retain(|_, download| Arc::strong_count(download) > 1);
        self.downloads.entry(name).or_default().clone()
    }
}
