//! A stolen pass, with a server's help, stores at most twice its allowance.

use std::{collections::VecDeque, future::ready};

use bytes::Bytes;
use rand::seq::SliceRandom;
use shelf_format::{Stamp, Stripe};
use shelf_net::{
    errand::Errand,
    roster::{House, Roster},
    rpc::Peers,
    token::{
        Issuer, Payment, Period, Token,
        bundle::{Bundle, Claim, draw_hash},
        draw::{Account, Draw},
        witness::{TokenId, Voucher},
    },
};
use shelf_server::{
    holder::calls::{Put, Reason},
    witness::Spend,
};
use shelf_sim::{ClusterSpec, World, cluster::SimServer};

use super::*;

const ALLOWANCE: u32 = 8;

/// Someone with a pass, a program of their own, and one holder that signs whatever they like.
pub struct Thief<'a> {
    pub cluster: &'a Cluster,
    accomplice: &'a SimServer,
    pub peers: Peers,
    /// Each token's key, with the signatures that it has so far.
    pub tokens: Vec<(Pass, Token)>,
}

impl<'a> Thief<'a> {
    fn new(cluster: &'a Cluster) -> Self {
        let accomplice = cluster.house(House::Middle).next().unwrap();
        let identity = accomplice.identity.clone();
        accomplice.restart_answering(|_, router| {
            router
                .route::<Spend>(move |_, spend: Spend| ready(Ok(spend.spending().sign(&identity))));
        });
        Self::at(cluster, accomplice)
    }

    /// Calls from the machine of `accomplice`, and leaves its program as it is.
    pub fn at(cluster: &'a Cluster, accomplice: &'a SimServer) -> Self {
        let peers = Peers::new(accomplice.machine.host(), accomplice.id());
        Self { cluster, accomplice, peers, tokens: Vec::new() }
    }

    pub fn roster(&self) -> Arc<Roster> {
        self.accomplice.directory().current()
    }

    /// Tries token keys until the accomplice is among their witnesses, and gives each the fewest
    /// signatures that will do, so that the stewards' signatures go furthest.
    async fn draw(&mut self, pass: &Pass, stewards: &[usize], signatures_each: usize) {
        let (roster, accomplice) = (self.roster(), self.accomplice.id());
        let is_watched =
            |key: &Pass| TokenId::of(&key.key()).witnesses(&roster).include(&accomplice);
        self.draw_for(pass, 4 * ALLOWANCE, stewards, signatures_each, is_watched).await;
    }

    pub async fn draw_for(
        &mut self,
        pass: &Pass,
        tokens: u32,
        stewards: &[usize],
        signatures_each: usize,
        is_wanted: impl Fn(&Pass) -> bool,
    ) {
        let (roster, mut rng) = (self.accomplice.directory().current(), self.cluster.world.rng());
        let period = Period::at(self.accomplice.machine.host().unix_time());
        let issuers = Issuer::all(&roster, period);
        let mut turns = stewards.iter().cycle();
        // Each steward is sent other tokens for the same places.
        let mut queues = Vec::from_iter(issuers.iter().map(|_| VecDeque::new()));
        for _ in 0..tokens {
            let keys = std::iter::repeat_with(|| Pass::from_seed(rng.random()));
            let key = keys.take(100_000).find(&is_wanted).expect("the accomplice has a group");
            for &steward in turns.by_ref().take(signatures_each) {
                let blinded = issuers[steward].keys.tokens.blind([(key.key(), &rng.random())]);
                queues[steward].push_back((self.tokens.len(), blinded.unwrap()));
            }
            self.tokens.push((key, Token { period, stamp: Stamp::NONE, signatures: Vec::new() }));
        }
        for place in 0..queues.iter().map(VecDeque::len).max().unwrap() as u32 {
            let next = issuers.iter().zip(&mut queues);
            let next = Vec::from_iter(next.filter_map(|(to, it)| Some((to, it.pop_front()?))));
            let pieces =
                next.iter().map(|(to, it)| (to.key_id(), vec![draw_hash(&it.1.messages())]));
            let bundle = Bundle { places: place..place + 1, tag: [0; 8], pieces: pieces.collect() };
            let mut claim = Claim { slot: bundle, votes: Vec::new() };
            for issuer in &issuers {
                let vote =
                    self.ask(issuer, pass, Some((claim.clone(), place)), Vec::new()).await.vote;
                claim.votes.extend(vote.map(|it| (issuer.contact.id, it)));
            }
            for (issuer, (token, blinded)) in next {
                let account =
                    self.ask(issuer, pass, Some((claim.clone(), place)), blinded.messages());
                let signed = blinded.unblind(&account.await.signatures).into_iter().flatten();
                self.tokens[token].1.signatures.extend(signed.map(|it| (issuer.key_id(), it)));
            }
        }
    }

    pub async fn ask(
        &self,
        issuer: &Issuer,
        pass: &Pass,
        claim: Option<(Claim, u32)>,
        blinded: Vec<Bytes>,
    ) -> Account {
        let seed = self.cluster.world.rng().random();
        let (draw, channel) = Draw::new(issuer, pass, claim, blinded, &seed).unwrap();
        let reply = self.peers.call(&issuer.contact, &draw, SECOND).await.unwrap().unwrap();
        channel.read_reply(&reply).unwrap().unwrap()
    }

    /// Offers each token for three stripes at once, with the witnesses split between them, and
    /// counts the stripes that a holder then takes a block of.
    async fn spend(&self) -> usize {
        let (roster, mut rng) = (self.accomplice.directory().current(), self.cluster.world.rng());
        let mut stored = 0;
        for (key, token) in &self.tokens {
            let id = TokenId::of(&key.key());
            let witnesses = id.witnesses(&roster);
            let (mut honest, seats) = (witnesses.members().to_vec(), witnesses.id());
            honest.retain(|witness| witness.id() != self.accomplice.id());
            honest.shuffle(&mut rng);
            let enough = witnesses.quorum() - 1;
            let shares = [&honest[..enough], &honest[honest.len() - enough..], &honest[..]];
            for share in shares {
                let stripe = Stripe::padded(&[], &rng.random());
                let name = stripe.name();
                let spend = Spend {
                    name,
                    salt: None,
                    seats,
                    token: Token { stamp: key.stamp(&name), ..token.clone() },
                };
                let ask = async |to: &shelf_net::roster::Member| {
                    Some((to.id(), self.peers.call(&to.contact, &spend, SECOND).await.ok()?.ok()?))
                };
                let mut signatures: Vec<_> =
                    join_all(share.iter().map(ask)).await.into_iter().flatten().collect();
                // The accomplice's word, as often as it takes to look like enough.
                let own = (self.accomplice.id(), spend.spending().sign(&self.accomplice.identity));
                signatures.extend([own; 7]);
                stored +=
                    usize::from(self.put(&stripe, Voucher::Witnessed(id, seats, signatures)).await);
            }
        }
        stored
    }

    async fn put(&self, stripe: &Stripe, voucher: Voucher) -> bool {
        let (roster, block) = (self.accomplice.directory().current(), stripe.block(0, Stamp::NONE));
        let to = roster.ring().candidates(block.address.position(), House::Courier).next().unwrap();
        let put =
            Put { block: block.into_inner(), reason: Reason::Upload(voucher), nonce: [0; 16] };
        self.peers.call(&to.contact, &put, SECOND).await.unwrap().is_ok()
    }

    fn honest_holders(&self) -> impl Iterator<Item = &SimServer> {
        let holders = self.cluster.servers.iter().filter(|it| it.member.house != House::Guard);
        holders.filter(|it| it.id() != self.accomplice.id())
    }
}

/// Returns how many stripes the thief stored at first, and after every holder has restarted.
fn stolen(servers: usize, stewards: usize, at_once: usize) -> [usize; 2] {
    stolen_through(servers, stewards, at_once, SimServer::wipe)
}

fn stolen_through(
    servers: usize,
    stewards: usize,
    at_once: usize,
    fault: fn(&SimServer),
) -> [usize; 2] {
    World::run(servers as u64, async |world| {
        let plan = ClusterSpec {
            servers,
            stewards,
            slots: 100,
            seed_stripes: 0,
            ..ClusterSpec::default()
        };
        let cluster = Cluster::start(&world, plan);
        let mut thief = Thief::new(&cluster);
        let pass = new_pass(&cluster, ALLOWANCE).await;
        thief.draw(&pass, &Vec::from_iter(0..stewards), stewards / 2 + 1).await;
        let first = thief.spend().await;
        let holders: Vec<_> = thief.honest_holders().collect();
        for wave in holders.chunks(at_once) {
            wave.iter().for_each(|holder| fault(holder));
            wave.iter().for_each(|holder| holder.restart());
            sleep(2 * SECOND).await;
        }
        [first, thief.spend().await]
    })
}

#[test]
fn a_thief_and_a_lying_witness_store_under_twice_the_allowance_through_restarts() {
    assert_eq!(stolen(12, 3, 1), [12, 0]);
    assert_eq!(stolen(60, 5, 2), [13, 0]);
}

#[test]
fn a_thief_spends_nothing_again_after_every_holder_loses_power_at_the_same_moment() {
    assert_eq!(stolen_through(12, 3, 12, SimServer::lose_power), [12, 0]);
}

/// The control, and a stated limit: nobody is left who knows the tokens.
#[test]
fn a_thief_spends_again_after_every_holder_loses_its_disk_at_the_same_moment() {
    assert_eq!(stolen_through(12, 3, 12, SimServer::wipe), [12, 12]);
}

#[test]
#[ignore = "the full-size run that journal/rationed-passes.md quotes"]
fn a_thief_among_a_thousand_servers_stores_under_twice_the_allowance() {
    assert_eq!(stolen(1000, 3, 20), [12, 0]);
}

#[test]
fn one_steward_alone_issues_nothing() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let (mut thief, pass) = (Thief::new(&cluster), new_pass(&cluster, 1000).await);
        // Two signatures each, both from the same steward.
        thief.draw(&pass, &[0], 2).await;
        assert_eq!(thief.spend().await, 0);

        let (key, token) = &thief.tokens[0];
        let name = Stripe::padded(&[], &[1; 32]).name();
        let payment = Payment::Token(Token { stamp: key.stamp(&name), ..token.clone() });
        let (filler, nonce, used) = ([1; 32], [0; 16], Bytes::new());
        let store = Errand::Store { name, payment, filler, nonce, used };
        assert!(cluster.courier().answer(store).await.is_err());
        assert!(new_stripes(&cluster).is_empty());
    });
}

#[test]
fn many_homes_share_one_allowance_whether_they_copy_the_pass_or_the_whole_home() {
    World::run(2, async |world| {
        let cluster = Cluster::start(&world, ClusterSpec::default());
        let pass = new_pass(&cluster, ALLOWANCE).await;
        let mut homes = join_all((0..4).map(|_| Home::new(&cluster, &pass))).await;
        homes.sort_by_key(Home::unspent);
        assert_eq!(homes.iter().map(Home::unspent).collect::<Vec<_>>(), [0, 0, 0, ALLOWANCE]);
        let refusal = homes[0].memo(&cluster).await.unwrap_err().to_string();
        assert!(refusal.contains("Another home with the same pass drew"), "{refusal}");

        let wallet = homes[3].file.lock().clone();
        homes.extend(join_all((0..3).map(|_| Home::open(&cluster, &pass, wallet.clone()))).await);
        let published: usize =
            join_all(homes.iter().map(|it| it.spend_all(&cluster))).await.iter().sum();
        assert!((ALLOWANCE as usize / 2..=ALLOWANCE as usize).contains(&published), "{published}");
        assert_eq!(new_stripes(&cluster).len(), published);
    });
}
