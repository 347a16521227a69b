//! What `steward status` says of whether saved files would outlast the loss of a tenth of the servers.

use bytesize::ByteSize;
use shelf_net::{
    roster::{Directory, Member, Roster},
    rpc::CallError,
    safety::{self, Danger, Exposed, FleetSize, Report, Tenth},
};
use shelf_server::steward::Surveyed;

type Reply = Result<Option<Exposed>, CallError>;

/// Why files are not safe, if they are not, by what all `holders` have said.
pub fn problem(roster: &Roster, holders: &[Surveyed]) -> Option<String> {
    let points = Vec::from_iter(holders.iter().map(|it| usize::from(it.holder.points)));
    let reply = |it: &Surveyed| it.exposed().map(Some).ok_or(CallError::TimedOut);
    let replies = Vec::from_iter(holders.iter().map(reply));
    judge(roster.ring().tenth(), FleetSize::of(roster).tenth_with_margin(), &points, &replies)
}

/// How much disk the bound on ring points leaves unused, if any.
pub fn advice(directory: &Directory) -> Option<String> {
    let roster = directory.current();
    let points = roster.ring().tenth().bound?;
    let bounded = Vec::from_iter(roster.holders().filter(|it| it.points > points));
    let used = Member { points, ..**bounded.first()? }.capacity(directory.network().usual_capacity);
    Some(format!(
        "Publishes use only {} on each of the {} largest holders, so that no tenth of the servers \
         can destroy a file. For more room, find more large disks, or enlarge the small ones",
        ByteSize(used),
        bounded.len()
    ))
}

/// `replies` are from holders with these `points`, of which a tenth of the servers could be `lost`.
fn judge(tenth: Tenth, lost: usize, points: &[usize], replies: &[Reply]) -> Option<String> {
    let reports = points.iter().zip(replies).map(|(&points, &reply)| Report { points, reply });
    let reports = Vec::from_iter(reports);
    let danger = match safety::can_expose(lost) {
        true => safety::danger(tenth, lost, &reports),
        // So few servers can have every copy only of a block that is short.
        false => safety::are_many_short(&reports).then_some(Danger::Short),
    };
    let why = match danger? {
        Danger::TooFewHolders => "too few of them are holders of different operators. Admit more \
             middles and couriers, and revoke any servers that are gone for good"
            .to_owned(),
        Danger::BoundUnknownToSome => {
            "the largest holders have too much, and some run version 0.6. Ask all holders to upgrade"
                .to_owned()
        }
        Danger::Unmoved { percent } => format!(
            "{percent}% of some holders' blocks have yet to spread over the fleet. They move by \
             themselves, to holders that have room. If this \
             does not fall, admit more large disks, or enlarge the small ones"
        ),
        Danger::LargeHoldersUnheard => {
            "most large holders do not say where their blocks' other copies are. Check that they run"
                .to_owned()
        }
        Danger::Short => "over a tenth of the blocks lack a copy".to_owned(),
        Danger::Unheard { holders } => {
            format!("{holders} holders do not answer, and may have every copy of many blocks")
        }
    };
    Some(format!("Losing a tenth of the servers could destroy files: {why}"))
}

#[cfg(test)]
mod tests {
    use super::{CallError::*, *};

    fn left(unmoved: u8) -> Reply {
        Ok(Some(Exposed { unmoved, ..Exposed::default() }))
    }

    #[test]
    fn a_bounded_fleet_is_safe_only_once_its_large_holders_say_that_their_blocks_have_moved() {
        let mut tenth = Tenth::default();
        assert_eq!(judge(tenth, 3, &[1; 3], &[Err(Unsupported), left(0), left(0)]), None);
        tenth.bound = Some(100);
        let why = |replies: [_; 3]| judge(tenth, 3, &[1; 3], &replies).unwrap_or_default();
        assert!(why([left(0), left(0), Err(Unsupported)]).contains("upgrade"));
        assert!(why([left(0), left(0), left(60)]).contains("20%"));
        assert!(why([left(0), Ok(None), Err(TimedOut)]).contains("do not say"));
        assert_eq!(why([left(0), left(1), Err(TimedOut)]), "");
        let diluted = judge(tenth, 3, &[32, 2, 2], &[left(8), left(0), left(0)]);
        assert!(diluted.unwrap().contains("7%"));
    }

    #[test]
    fn b2200_b2220_like_disks_are_unsafe_while_few_of_them_have_much_left_to_move() {
        let is_safe = |old: usize, percent: u8| {
            let replies = (0..40).map(|it| left(if it < old { percent } else { 0 }));
            judge(Tenth::default(), 6, &[1; 40], &Vec::from_iter(replies)).is_none()
        };
        assert!(!is_safe(8, 77) && !is_safe(8, 6) && !is_safe(3, 30));
        assert!(is_safe(8, 2) && is_safe(33, 17) && is_safe(27, 20));
    }

    #[test]
    fn b2341_large_empty_newcomers_do_not_hide_the_founders() {
        let replies = [98, 98, 98, 98, 0, 0].map(left);
        assert!(judge(Tenth::default(), 6, &[1, 1, 1, 1, 64, 64], &replies).is_some());
    }

    #[test]
    fn b2421_a_fleet_is_unsafe_until_a_large_loss_is_repaired() {
        let why = |short| {
            judge(
                Tenth::default(),
                3,
                &[1; 17],
                &[Ok(Some(Exposed { blocks: 500, unmoved: 0, short })); 17],
            )
        };
        assert!(why(28).unwrap().contains("over a tenth of the blocks lack a copy"));
        assert_eq!(why(2), None);
    }

    #[test]
    fn b5001_so_is_one_of_12_and_the_tenth_is_of_blocks_and_not_of_copies() {
        let why = |lost, short| {
            let said = Ok(Some(Exposed { blocks: 500, unmoved: 0, short }));
            judge(Tenth::default(), lost, &[1; 8], &[said; 8])
        };
        assert!([2, 3].iter().all(|lost| why(*lost, 8).is_some() && why(*lost, 6).is_none()));
    }

    #[test]
    fn b2422_b2581_founders_that_do_not_answer_do_not_count_as_safe() {
        let why = |silent, error| {
            let replies = (0..34).map(|it| if it < silent { Err(error) } else { left(0) });
            judge(Tenth::default(), 6, &[1; 34], &Vec::from_iter(replies))
        };
        for error in [TimedOut, Unsupported] {
            assert!(why(4, error).unwrap().contains("4 holders do not answer"));
            assert_eq!(why(2, error), None);
        }
    }

    #[test]
    fn b2582_large_empty_newcomers_do_not_hide_that() {
        let old = Ok(Some(Exposed { blocks: 500, unmoved: 0, short: 33 }));
        let why = judge(Tenth::default(), 3, &[1, 1, 1, 32], &[old, old, old, left(0)]);
        assert!(why.unwrap().contains("over a tenth of the blocks"));
    }
}
