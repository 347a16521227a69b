//! Someone with no pass tries every way that a block can reach a disk.

use rand::Rng;
use shelf_format::{COLUMNS, Pass, Stripe};
use shelf_net::{
    errand::Errand,
    lane::Lane,
    permit::{Action, Permit},
    roster::House,
    rpc::Peers,
    token::witness::Voucher,
};
use shelf_server::holder::calls::{Put, Reason};
use shelf_sim::{
    Cluster, ClusterSpec, World,
    cluster::{Census, SimServer},
};
use tokio::time::sleep;

use super::{SECOND, client};

#[derive(Clone, Copy, Debug)]
enum Way {
    Publish,
    /// A server of its own sends the blocks, under every reason.
    Put,
    /// Its own servers hold the stripe, and a reader asks for the columns that they lack.
    WriteBack,
    /// Its own servers hold the stripe, and a client asks for it to be sealed.
    Seal,
    /// Its own servers hold the stripe, and let repair find the other houses short of it.
    Repair,
}

/// The servers that the writer controls.
#[derive(Clone, Copy)]
enum Rogues {
    OneMiddle,
    AllMiddles,
}

/// The copies that land on other servers than the writer's, beyond those that it is charged for.
fn copies_written(way: Way, rogues: Rogues, has_pass: bool) -> usize {
    World::run(way as u64, async |world| {
        let (cluster, mut rng) = (Cluster::start(&world, ClusterSpec::default()), world.rng());
        let pass = if has_pass { cluster.pass.clone() } else { Pass::from_seed(rng.random()) };
        let rogue = &cluster.servers[1];
        let is_rogue = |server: &SimServer| match rogues {
            Rogues::OneMiddle => server.id() == rogue.id(),
            Rogues::AllMiddles => server.member.house == House::Middle,
        };
        let honest = || cluster.servers.iter().filter(|it| !is_rogue(it));
        if matches!(way, Way::WriteBack | Way::Seal) {
            // Repair would copy the stripe first, and charge for it.
            rogue.limits.lock().repair_rate = Some(1);
            rogue.restart();
        }
        let mut before = Census::of(honest()).copies();
        let stripe = Stripe::padded(&[], &rng.random());
        let (name, roster) = (stripe.name(), rogue.directory().current());
        let blocks = (0..COLUMNS as u8).map(|column| stripe.block(column, pass.stamp(&name)));
        let holder =
            |at, house| cluster.server(&roster.ring().candidates(at, house).next().unwrap().id());
        if matches!(way, Way::WriteBack | Way::Seal | Way::Repair) {
            for block in blocks.clone().skip(1) {
                let first = holder(block.address.position(), House::Middle);
                if is_rogue(first) { first } else { rogue }.store().put(&[block]).unwrap();
            }
        }
        // A copy goes by whether other operators have the stripe, which takes a pass.
        if has_pass && matches!(way, Way::WriteBack | Way::Seal | Way::Repair) {
            for block in blocks.clone().skip(1) {
                holder(block.address.position(), House::Courier).store().put(&[block]).unwrap();
            }
            before = Census::of(honest()).copies();
        }
        let courier = cluster.servers[2].with(|server| server.courier().clone()).unwrap();
        match way {
            Way::Publish => {
                let (_, writer) = client(&cluster, Lane::Desk, rng.random(), Some(pass.clone()));
                let key = writer.publish_bytes("file", world.random_bytes(1000)).await;
                assert_eq!(key.is_ok(), has_pass);
            }
            Way::Put => {
                let peers = Peers::new(rogue.machine.host(), rogue.id());
                let permit = Permit::new(&pass, Action::Seal(&name, &[0; 16]));
                let reasons =
                    [Reason::Upload(Voucher::Unlimited(pass.stamp(&name))), Reason::Seal(permit)]
                        .into_iter()
                        .cycle();
                for (block, reason) in blocks.zip(reasons) {
                    let to = holder(block.address.position(), House::Courier).member.contact;
                    // A seal only copies what two operators hold, since its permit costs nothing.
                    let is_paid = has_pass && matches!(reason, Reason::Upload(_));
                    let put = Put { block: block.into_inner(), reason, nonce: [0; 16] };
                    assert_eq!(peers.call(&to, &put, SECOND).await.unwrap().is_ok(), is_paid);
                }
            }
            Way::WriteBack => {
                let read = Errand::Read { stripes: vec![name], column: 0, offset: 0, len: 1 };
                let _ = courier.answer(read).await;
            }
            Way::Seal => {
                let seal = Errand::seal(name, [0; 16], &pass);
                assert_eq!(courier.answer(seal).await.is_ok(), has_pass);
            }
            Way::Repair => {
                cluster.house(House::Middle).for_each(|server| server.restart());
                sleep(300 * SECOND).await;
            }
        }
        sleep(SECOND).await;
        let copies = Census::of(honest()).copies() - before;
        // Each column that is charged to an operator gets its other copies, and parity.
        let is_excused = !has_pass && matches!((way, rogues), (Way::Repair, Rogues::OneMiddle));
        let charged = if is_excused { cluster.metric("repair_charged_blocks") as usize } else { 0 };
        copies.saturating_sub((9 * charged).div_ceil(2))
    })
}

/// The control is the same writer with the real pass.
#[test]
fn no_way_of_writing_works_without_a_pass_or_a_charge() {
    for way in [Way::Publish, Way::Put, Way::WriteBack, Way::Seal, Way::Repair] {
        let [without, with] = [false, true].map(|it| copies_written(way, Rogues::OneMiddle, it));
        println!("{way:?}: {without} copies without a pass, {with} with one");
        assert!(without == 0 && with > 0, "{way:?}");
    }
}

#[test]
#[should_panic(expected = "K42:")]
fn known_bug_k42_a_whole_house_cannot_write_without_a_pass() {
    for way in [Way::WriteBack, Way::Seal, Way::Repair] {
        let copies = copies_written(way, Rogues::AllMiddles, false);
        assert_eq!(copies, 0, "K42: {way:?} takes the stripe for one that was saved in one house");
    }
}
