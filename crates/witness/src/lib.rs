//! A holder's part in rationed passes: it signs for each token of its groups on one stripe only.
//!
//! A token is on the disk before the witness signs, and [`shelf_node::spread`] brings it to the
//! holders who are next in line for a seat.

mod hearsay;
mod lookup;
mod objections;
mod redeem;
mod registry;
mod spent;

use std::{sync::Arc, time::Duration};

use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use shelf_format::{StripeName, signing::Signature};
use shelf_net::{
    rpc::{Call, Router},
    seats::SeatsId,
    token::{
        Salt, Token, subject,
        witness::{Spending, TokenId, WITNESSES},
    },
};
use shelf_node::{Node, spread::Set};
use shelf_store::Records;
use tokio::time::{sleep, timeout};

pub use self::{lookup::look_up, redeem::redeem};
use self::{
    objections::{Intents, Objects},
    registry::SpendRegistry,
    spent::Entry,
};

/// How long a payment waits for a witness that has just started, or has just got its seat.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(1);

/// How many of a group's best holders keep its spent tokens.
const KEEPERS: usize = 2 * WITNESSES;

/// Asks a witness to sign that a token pays for one stripe.
#[derive(Clone, Serialize, Deserialize)]
pub struct Spend {
    pub name: StripeName,
    pub salt: Option<Salt>,
    pub token: Token,
    /// The token's witnesses, as the caller sees them.
    pub seats: SeatsId,
}

impl Call for Spend {
    const KIND: u8 = 45;
    type Reply = Result<Signature, SpendRefusal>;
}

/// Why a witness did not sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SpendRefusal {
    /// It has paid for another stripe.
    Spent,
    /// It is false, or of another period.
    BadToken,
    /// This server is not ready in those seats, or cannot write to its disk.
    NotReady,
}

struct Witness {
    node: Arc<Node>,
    spent: Arc<SpendRegistry>,
    intents: Intents,
}

/// Loads the spent tokens from `records`, answers the calls to a witness, and keeps it caught up.
pub fn start(node: &Arc<Node>, records: Records, router: &mut Router, registry: &mut Registry) {
    let spent = SpendRegistry::start(node, records, router, registry);
    let witness = Arc::new(Witness { node: node.clone(), spent, intents: Intents::default() });
    let spent = witness.spent.clone();
    router.route::<lookup::IsSpent>(move |_, token| std::future::ready(spent.contains(token.0)));
    let asked = witness.clone();
    router.route::<Objects>(move |_, it| std::future::ready(asked.objects(it)));
    router.route::<Spend>(move |_, spend| witness.clone().spend(spend));
}

impl Spend {
    /// What a witness signs for it.
    pub fn spending(&self) -> Spending<'_> {
        Spending { token: TokenId::of(&self.token.stamp.pass), seats: self.seats, name: &self.name }
    }
}

impl Witness {
    fn objects(&self, Objects(token, entry): Objects) -> bool {
        // In this order, since an intent ends only once its entry is there.
        self.intents.contradict(token, entry) || self.spent.contradicts(token, entry)
    }

    async fn spend(self: Arc<Self>, spend: Spend) -> Result<Signature, SpendRefusal> {
        let Node { directory, host, identity, id, .. } = &*self.node;
        let (Spend { name, salt, token, seats }, spending) = (&spend, spend.spending());
        let subject = subject(name, *salt);
        let seated = || {
            let own = spending.token.witnesses(&directory.current());
            (own.id() == *seats && own.include(id)).then_some(own).ok_or(SpendRefusal::NotReady)
        };
        let own = seated()?;
        let caught_up = async {
            while !self.spent.spread().is_whole(spending.token.group().into()) {
                sleep(CATCH_UP_PATIENCE / 40).await;
            }
        };
        timeout(CATCH_UP_PATIENCE, caught_up).await.map_err(|_| SpendRefusal::NotReady)?;
        if !token.period.is_spendable_at(host.unix_time())
            || !token.is_genuine(&directory.current(), &subject)
        {
            return Err(SpendRefusal::BadToken);
        }
        let entry = Entry::new(token, &subject);
        let intent = self.intents.note(spending.token, entry);
        if self.spent.contradicts(spending.token, entry)
            || intent.is_contested(&self.node, &own).await
        {
            return Err(SpendRefusal::Spent);
        }
        self.spent.spend(spending.token, entry).await?;
        seated()?;
        Ok(spending.sign(identity))
    }
}
