//! What the person who runs a steward can tell it. Only the steward's own key may make these calls.

use serde::{Deserialize, Serialize};
use shelf_format::pass::PassKey;
use shelf_net::{
    identity::{Contact, ServerId},
    roster::{
        Ballots, Bound, Decision, Directory, Draft, DraftError, FrontPageProposal, Member,
        NetworkFile, PassState, Poll, Standing,
    },
    rpc::Call,
};

use super::{Distrust, FleetUsage};

/// Changes this steward's list. The roster follows once a majority have had the same order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// The salt is used only if no steward has drawn one for this server yet.
    Admit(Member),
    /// Like `Admit`, but waits for the server: a new one is silent until it answers, and one with a
    /// new address stays at its old one until it answers at the new.
    Approve(Member),
    Revoke(ServerId),
    /// With `replace`, every other pass is retired.
    AcceptPass {
        key: PassKey,
        replace: bool,
    },
    RetirePass(PassKey),
    /// The address of the feed that clients follow by default.
    FrontPage(Option<Vec<u8>>),
    /// Backs this as the next set of stewards. Backing the present set withdraws a vote.
    Stewards(Vec<Contact>),
}

/// Orders to carry out together, in one new list. With none, the steward only takes over what is
/// in force, and drops the applications that this grants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Orders(pub Vec<Order>);

impl Call for Orders {
    const KIND: u8 = 32;
    /// What came of each order. One that is refused does not stop the others.
    type Reply = Result<Vec<Result<(), OrderError>>, OrderError>;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum OrderError {
    #[error("only the steward's own key can give it orders")]
    NotOwner,
    #[error(
        "the steward has not caught up since it started. It must first hear from most of the \
         servers or from a majority of the stewards; `lanternshelf steward status` says more"
    )]
    CatchingUp,
    #[error("that address is not public, and the network is not marked private")]
    Address,
    #[error("that is a steward's key; a server needs a key of its own")]
    Steward,
    #[error(
        "this steward's list does not have it; `lanternshelf steward status --all` shows the list"
    )]
    Unknown,
    #[error("that pass was retired, and stays so; issue a new one")]
    Retired,
    #[error("that is a server's key; a steward needs a key of its own")]
    Server,
    #[error("that change cannot be made: {0}")]
    Stewards(String),
    #[error(
        "the stewards who would stay differ on {0} of the servers, passes and other decisions, so \
         the roster would change. Start those that are down, and have each run `lanternshelf steward \
         second` first"
    )]
    WouldDrop(usize),
    #[error(transparent)]
    Bound(#[from] Bound),
    #[error(transparent)]
    Draft(#[from] DraftError),
    #[error("the steward cannot save its list, so nothing changed; check its disk and log")]
    Disk,
    #[error("the volunteer has withdrawn this change, or asked for another")]
    Withdrawn,
    #[error(
        "that server runs version 0.3 or older, and a steward that is not upgraded would have it \
         sent blocks. Have its volunteer upgrade it first"
    )]
    Outdated,
}

/// Asks how the steward is doing.
#[derive(Serialize, Deserialize)]
pub struct Inquiry;

impl Call for Inquiry {
    const KIND: u8 = 33;
    type Reply = Result<Report, OrderError>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub caught_up: bool,
    pub distrust: Option<Distrust>,
    /// Servers that this steward still lists as present, though they do not answer.
    pub overdue: Vec<ServerId>,
    /// Other stewards that answered their last probe.
    pub stewards_heard: Vec<ServerId>,
    /// How many applications wait.
    pub applications: usize,
    /// The latest sums over the fleet.
    pub usage: Option<FleetUsage>,
    /// The operators that holders have charged for copies.
    pub unpaid: Vec<super::Unpaid>,
    /// One for each of the last 30 days, oldest first, and for today.
    pub days: Vec<FleetUsage>,
}

impl From<Decision> for Order {
    fn from(decision: Decision) -> Self {
        match decision {
            Decision::Admit(member) | Decision::Change { to: member, .. } => Self::Approve(member),
            Decision::Revoke(member) => Self::Revoke(member.id()),
        }
    }
}

impl Order {
    /// Changes `draft`, the next list of the steward `me`. A refused order leaves it as it was.
    /// `may_propose` says whether the other stewards would see a proposal to revoke.
    pub(super) fn carry_out(
        self,
        draft: &mut Draft,
        me: &ServerId,
        directory: &Directory,
        ballots: &Ballots,
        may_propose: bool,
    ) -> Result<(), OrderError> {
        let passes = draft.passes().to_vec();
        let listed = |id: &ServerId| draft.members().find(|it| it.contact.id == *id).copied();
        match self {
            Self::Admit(member) => {
                let moves = listed(&member.id()).is_some_and(|it| it.contact != member.contact);
                draft.admit(checked(member, directory, ballots)?)?;
                draft.withdraw_revocation(&member.id());
                if moves {
                    draft.forget_old_address(&member.contact, ballots, me);
                }
            }
            Self::Approve(member) => {
                let (member, old) = (checked(member, directory, ballots)?, listed(&member.id()));
                let known = old.or_else(|| directory.current().admitted(&member.id()).copied());
                draft.admit(Member { contact: known.unwrap_or(member).contact, ..member })?;
                draft.withdraw_revocation(&member.id());
                draft.allow_move(&member.id(), member.contact.address);
                if old.is_none() && directory.current().member(&member.id()).is_none() {
                    draft.set_standing(&member.id(), Standing::Silent);
                }
            }
            Self::Revoke(id) => match directory.current().admitted(&id).copied().or(listed(&id)) {
                Some(member) if may_propose && draft.propose_revocation(&member, ballots, me) => {}
                Some(member) => draft.revoke(member)?,
                None if ballots.has_revocation(&id) => {}
                None => return Err(OrderError::Unknown),
            },
            Self::AcceptPass { key, .. } if passes.contains(&(key, PassState::Retired)) => {
                return Err(OrderError::Retired);
            }
            Self::AcceptPass { key, replace } => {
                draft.set_pass(key, PassState::Current)?;
                for (old, _) in passes.iter().filter(|(old, _)| replace && *old != key) {
                    draft.set_pass(*old, PassState::Retired)?;
                }
            }
            Self::RetirePass(key) => {
                let known = directory.current().pass(&key) != PassState::Unknown;
                if !known && passes.iter().all(|(other, _)| *other != key) {
                    return Err(OrderError::Unknown);
                }
                draft.set_pass(key, PassState::Retired)?;
            }
            Self::FrontPage(address) => {
                let roster = directory.current();
                let opposed = roster.front_page().unwrap_or_default();
                let wanted = &address.unwrap_or_default();
                let proposal = FrontPageProposal { opposed, wanted, heard: &[] };
                draft.follow_front_page(ballots, me, Some(proposal))?;
            }
            Self::Stewards(mut stewards) => {
                let NetworkFile { network, lists } = directory.to_file();
                if stewards != network.stewards {
                    // Stewards who name the same set in another order must agree.
                    stewards.sort_by_key(|steward| steward.id);
                    check_successors(&stewards, directory, ballots)?;
                }
                draft.set_vote(Poll::new(&network, &lists).back(me, stewards)?);
            }
        }
        Ok(())
    }
}

/// The member as it may be listed.
fn checked(member: Member, directory: &Directory, ballots: &Ballots) -> Result<Member, OrderError> {
    let (network, id) = (directory.network(), member.id());
    if !network.may_dial(member.contact.address) {
        return Err(OrderError::Address);
    }
    if network.steward(&id).is_some() {
        return Err(OrderError::Steward);
    }
    Ok(Member { salt: ballots.salt_for(&member), ..member })
}

/// Refuses a set of stewards that would change the roster. Newcomers start by voting for all of it.
fn check_successors(
    stewards: &[Contact],
    directory: &Directory,
    ballots: &Ballots,
) -> Result<(), OrderError> {
    let (network, roster) = (directory.network(), directory.current());
    network.check_successors(stewards).map_err(|error| OrderError::Stewards(error.to_string()))?;
    if stewards.iter().any(|steward| roster.admitted(&steward.id).is_some()) {
        return Err(OrderError::Server);
    }
    match ballots.changes_under(stewards) {
        0 => Ok(()),
        lost => Err(OrderError::WouldDrop(lost)),
    }
}
