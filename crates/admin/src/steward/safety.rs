//! What `steward status` says of whether saved files would outlast the loss of a tenth of the servers.

use anyhow::Result;
use bytesize::ByteSize;
use shelf_net::{
    placement::HOLDER_HOUSES,
    roster::{Directory, Member},
    rpc::CallError,
    safety::{self, Danger, Exposed, FleetSize, Report, Tenth},
};
use shelf_server::repair::calls::AskExposure;

use super::remote::Remote;

const ASKED_MAX: usize = 128;

type Reply = Result<Option<Exposed>, CallError>;

/// Why files are not safe, if they are not. It asks holders of every size.
pub fn problem(remote: &Remote, directory: &Directory) -> Result<Option<String>> {
    let roster = directory.current();
    let lost = FleetSize::of(&roster).tenth_with_margin();
    if !safety::can_expose(lost) {
        return Ok(None);
    }
    let mut holders = Vec::from_iter(HOLDER_HOUSES.iter().flat_map(|it| roster.house(*it)));
    holders.sort_by_key(|it| it.points);
    let step = holders.len().div_ceil(ASKED_MAX).max(1);
    let asked = holders.iter().rev().step_by(step);
    let replies =
        remote.call_stewards(&Vec::from_iter(asked.map(|it| it.contact)), &AskExposure)?;
    let points = |id| roster.member(&id).map_or(1, |it| usize::from(it.points));
    let (points, replies): (Vec<_>, Vec<_>) =
        replies.into_iter().map(|it| (points(it.0), it.1)).unzip();
    Ok(judge(roster.ring().tenth(), lost.div_ceil(step), &points, &replies))
}

/// How much disk the bound on ring points leaves unused, if any.
pub fn advice(directory: &Directory) -> Option<String> {
    let roster = directory.current();
    let points = roster.ring().tenth().bound?;
    let holders = HOLDER_HOUSES.iter().flat_map(|it| roster.house(*it));
    let bounded = Vec::from_iter(holders.filter(|it| it.points > points));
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
    let why = match safety::danger(tenth, lost, &Vec::from_iter(reports))? {
        Danger::TooFewHolders => "too few of them are holders of different operators. Admit more \
             middles and couriers, and revoke any servers that are gone for good"
            .to_owned(),
        Danger::BoundUnknownToSome => {
            "the largest holders have too much, and some run version 0.6. Ask all holders to upgrade"
                .to_owned()
        }
        Danger::Unmoved { percent } => format!(
            "{percent}% of some holders' blocks have yet to spread over the fleet. They move by \
             themselves, to holders that have room and run version 0.7 or later. If this \
             does not fall, admit more large disks, or enlarge the small ones"
        ),
        Danger::LargeHoldersUnheard => {
            "most large holders do not say where their blocks' other copies are. Check that they run"
                .to_owned()
        }
        Danger::Short { percent } => format!(
            "{percent}% of the blocks lack a copy. Revoke nobody until repair has made them again"
        ),
        Danger::Unheard { holders } => {
            format!("{holders} holders do not answer. Check that they run, with version 0.7 or later")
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
        assert!(why(28).unwrap().contains("28% of the blocks lack a copy"));
        assert_eq!(why(2), None);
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
        assert!(why.unwrap().contains("33% of the blocks"));
    }
}
