// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {Bls} from "./Bls.sol";
import {Ed25519} from "./Ed25519.sol";
import {BlobRef, Claim, Proofs} from "./Proofs.sol";

enum Verdict {
    Invalid,
    Valid,
    Unknown, // The proof names a charter or an era that the verifier has not been given.
    LacksOrder // An order that the verifier has not been given says whether the block is kept.
}

/// @title Checks that a Barge chain has saved a blob. See docs/attestations.md. It has had no audit.
/// @notice It has no owner. Anybody may give it the chain's next charter or order, since each proves itself.
contract BargeVerifier {
    using Proofs for bytes;

    struct Charter {
        bytes32 roll; // the SHA-256 of its roll
        address members; // whose code is a STOP and then that roll
        uint64 from; // its first height
        uint64 era; // in which it was handed over
        uint64 power; // of all its members
        uint64 addedAt; // by Ethereum's clock
        bytes32 announcement; // the hash of the block that announced it, or zero if a later one handed it over
    }

    /// @dev It gives up what earlier eras have committed above a height, and voids the eras between its branch and its own.
    struct Order {
        uint64 era;
        uint64 kept;
        uint64 branch; // the era of the kept block
    }

    /// @dev The charters whose quorums have said that they go by an order.
    struct Endorsed {
        uint64 charters; // one more than the index of the earliest, or zero if there is none
        mapping(bytes32 roll => bool) by;
    }

    /// @dev A roll is: number u64 | from u64 | id 32 | operator 32 | for each member: BLS key 96, or zeros | power u64
    uint256 private constant MEMBERS_AT = 80;
    uint256 private constant MEMBER_SIZE = 104;
    /// @dev The constructor's argument has so many bytes on each side of its roll.
    uint256 private constant AROUND_ROLL = 48;
    uint256 private constant BRANCH_AT = 88;
    uint256 private constant ENDORSEMENT_SIGNATURE_AT = 40;
    /// @dev So many heights lie between a charter's announcement and its first block.
    uint256 private constant CHARTER_DELAY = 64;

    bytes32 public immutable GENESIS;
    /// @notice No block below this height counts.
    uint64 public immutable FIRST_HEIGHT;
    uint64 private immutable FIRST_CHARTER;
    uint64 private immutable FIRST_ERA;
    uint64 private immutable FIRST_ANNOUNCED_IN; // the era of the block that announced the first charter
    uint64 private immutable RETENTION; // in seconds

    Charter[] private _charters;
    Order[] private _orders; // by rising era
    /// @dev The blocks that each order is known to keep. Those of a fork's other branch have the same era and heights.
    mapping(uint64 order => mapping(uint64 height => bytes32 hash)) private _kept;
    /// @dev An order's id is the SHA-256 of what the operator signs.
    mapping(uint64 order => bytes32 id) private _ids;
    mapping(bytes32 id => Endorsed) private _endorsed;
    /// @notice The latest era whose order it has been given.
    uint64 public era;
    /// @dev The latest that a quorum of the newest charter has attested.
    uint64 private _attestedEra;

    event CharterAdded(uint64 indexed number, uint64 from);
    event OrderObeyed(uint64 indexed era, uint64 kept, uint64 nextCharter);

    error Malformed();
    error NotTheNextCharter(uint64 next);
    error NotAttested(Verdict verdict);
    error NotByTheOperator();
    error OrderIsKnown();
    error OrderTooDeep();
    error NotKept(uint64 height);
    error CannotStoreRoll();
    error StartWasGivenUp();

    /// @param start What `barge contract start` prints:
    /// genesis 32 | era u64 | first height u64 | roll | its announcement's era u64 | that block's hash 32 | retention in seconds u64
    /// It is all that the verifier trusts, so whoever relies on it must check this against their own genesis.
    constructor(bytes memory start) {
        require(start.length > 2 * AROUND_ROLL + MEMBERS_AT && (start.length - 2 * AROUND_ROLL - MEMBERS_AT) % MEMBER_SIZE == 0, Malformed());
        uint256 end = start.length - AROUND_ROLL;
        bytes memory roll = new bytes(end - AROUND_ROLL);
        assembly ("memory-safe") {
            mcopy(add(roll, 32), add(add(start, 32), AROUND_ROLL), mload(roll))
        }
        (GENESIS, era, FIRST_HEIGHT, FIRST_CHARTER) = (bytes32(start), _u64(start, 32), _u64(start, 40), _u64(roll, 0));
        require(FIRST_HEIGHT > 0 && FIRST_HEIGHT >= _u64(roll, 8), Malformed());
        (FIRST_ERA, FIRST_ANNOUNCED_IN, RETENTION) = (era, _u64(start, end), uint64(uint256(_word(start, end + 16))));
        _add(roll, era, _word(start, end + 8));
    }

    /// @notice Says whether these very bytes were saved as a blob in a namespace at a height.
    /// @param proof What `barge contract proof` prints.
    function verifyData(string calldata namespace, uint64 height, bytes calldata data, bytes calldata proof) external view returns (bool) {
        return verify(BlobRef(namespace, sha256(data), uint32(data.length), false), height, proof);
    }

    /// @notice The same for a caller that has only the commitment.
    function verify(BlobRef memory blob, uint64 height, bytes calldata proof) public view returns (bool) {
        return judge(blob, proof) == Verdict.Valid && proof.claim().height == height;
    }

    /// @notice The same for any height. It tells a false proof from one that cannot be judged yet, and reverts only for lack of gas.
    function judge(BlobRef memory blob, bytes calldata proof) public view returns (Verdict) {
        if (!proof.shows(blob)) return Verdict.Invalid;
        Claim memory c = proof.claim();
        if (c.height < FIRST_HEIGHT) return Verdict.Invalid;
        Verdict fate = c.era > era ? Verdict.Unknown : _attestedEra > era ? Verdict.LacksOrder : _fate(c.era, c.height, c.hash, true);
        return _judge(proof[:proof.attestedSize()], c, fate);
    }

    /// @notice The number of the charter that `handOver` takes next.
    function nextCharter() public view returns (uint64) {
        return FIRST_CHARTER + uint64(_charters.length);
    }

    /// @notice Takes the next charter, on the word of a quorum of the newest. That may be of an era whose order
    /// it lacks, since the charter may appoint the only operator that can sign that order.
    /// Such a charter also replaces others from its number on, if validators of the newest show that they have left those.
    /// @param handover What `barge contract handover` prints: attested | roll
    function handOver(bytes calldata handover) external {
        uint256 size = handover.attestedSize();
        require(size > 0, Malformed());
        Claim memory c = handover.claim();
        require(sha256(handover[size:]) == c.nextRoll, Malformed());
        if (_hasLeftNewest(c, handover[:size])) {
            while (nextCharter() > c.charter + 1) _charters.pop();
        }
        require(uint256(c.charter) + 1 == nextCharter(), NotTheNextCharter(nextCharter()));
        Verdict verdict = _judge(handover[:size], c, _fate(c.era, c.height, c.hash, false));
        require(verdict == Verdict.Valid, NotAttested(verdict));
        _noteEra(c);
        _add(handover[size:], c.era, c.height + CHARTER_DELAY == uint64(bytes8(handover[size + 8:])) ? c.hash : bytes32(0));
    }

    /// @notice Takes a quorum's word that an era has begun. If that quorum is of the newest charter, no earlier era's block counts until the order comes.
    /// @param proof What `barge contract proof` or `barge contract handover` prints for any block of that era.
    function showEra(bytes calldata proof) external {
        uint256 size = proof.attestedSize();
        require(size > 0, Malformed());
        Claim memory c = proof.claim();
        Charter storage charter = _numbered(c.charter);
        require(c.roll == charter.roll && _isAttested(proof[:size], charter), NotAttested(Verdict.Invalid));
        _noteEra(c);
    }

    /// @notice Takes a quorum's word that it goes by an order. Without one, `obey` and `trace` touch no block of a charter that has expired.
    /// That of the newest charter stands in for the operator's signature, since that quorum could appoint any operator.
    /// @param endorsement What `barge contract endorsement` prints: order's id 32 | charter u64 | signature 192 | length u8 | signers
    function endorse(bytes calldata endorsement) external {
        uint256 signersAt = ENDORSEMENT_SIGNATURE_AT + Proofs.SIGNATURE_SIZE + 1;
        require(endorsement.length > signersAt && endorsement.length == signersAt + uint8(endorsement[signersAt - 1]), Malformed());
        (bytes32 id, uint64 number) = (bytes32(endorsement), uint64(bytes8(endorsement[32:])));
        Charter storage charter = _numbered(number);
        bytes memory message = bytes.concat("barge/1/endorsement\x00", GENESIS, id);
        require(_isSigned(message, endorsement[ENDORSEMENT_SIGNATURE_AT:], charter), NotAttested(Verdict.Invalid));
        Endorsed storage known = _endorsed[id];
        known.by[charter.roll] = true;
        if (known.charters == 0 || number - FIRST_CHARTER < known.charters) known.charters = number - FIRST_CHARTER + 1;
    }

    /// @notice Takes an order to give up blocks, and drops the charters that it voids. The newest charter's operator must have signed it, or its quorum endorsed it.
    /// An order that was left out can be given later, also with the signature of the operator of its own time.
    /// @param order What `barge contract order` prints: era u64 | kept height u64 | 72 bytes | branch u64 | any more that is signed | signature 64
    function obey(bytes calldata order) external {
        require(order.length >= BRANCH_AT + 8 + 64, Malformed());
        require(_charters.length > 0, StartWasGivenUp());
        Order memory o = Order(uint64(bytes8(order)), uint64(bytes8(order[8:])), uint64(bytes8(order[BRANCH_AT:])));
        require(o.era > FIRST_ERA || (o.era > 0 && o.era < FIRST_ERA && _hasBegun(o.era)), OrderIsKnown());
        for (uint256 i = 0; i < _orders.length; ++i) {
            require(_orders[i].era != o.era, OrderIsKnown());
        }

        uint256 newest = _charters.length - 1;
        uint256 before = newest;
        while (before > 0 && _charters[before].era >= o.era) --before;
        // A replaced key may have been stolen, so it counts only while an order of its time is lacking.
        bool isLacking = before < newest && _hasBegun(o.era);
        bytes32 id = sha256(order[:order.length - 64]);
        bool isEndorsed = _endorsed[id].by[_charters[newest].roll];
        require(isEndorsed || _isSignedByOperator(order, newest) || (isLacking && _isSignedByOperator(order, before)), NotByTheOperator());

        _ids[o.era] = id;
        _kept[o.era][o.kept] = bytes32(order[16:]);
        _orders.push(o);
        for (uint256 i = _orders.length - 1; i > 0 && _orders[i - 1].era > o.era; --i) {
            _orders[i] = _orders[i - 1];
            _orders[i - 1] = o;
        }
        if (o.era > era) era = o.era;
        _checkDepth(o.era, o.kept);
        if (before == newest) _dropVoidCharters(); // A charter of its era descends from them all.
        emit OrderObeyed(o.era, o.kept, nextCharter());
    }

    /// @notice Takes headers that lead down from a block which an order keeps. No other block from before the order counts at their parents' heights.
    /// @param headers A line of `barge contract trace`: order's era u64 | first header's height u64 | (length u32 | brief header)...
    function trace(bytes calldata headers) external {
        require(headers.length > 16, Malformed());
        mapping(uint64 height => bytes32 hash) storage kept = _kept[uint64(bytes8(headers))];
        uint64 height = uint64(bytes8(headers[8:]));
        for (bytes calldata rest = headers[16:]; rest.length > 0; --height) {
            uint256 end = 4 + uint256(uint32(bytes4(rest)));
            require(sha256(bytes.concat("barge/1/header\x00", rest[4:end])) == kept[height], NotKept(height));
            require(rest[4] == 0, Malformed()); // Version 0 has another layout, and no attestations.
            kept[height - 1] = Proofs.parent(rest[4:end]);
            rest = rest[end:];
        }
        uint64 ofOrder = uint64(bytes8(headers));
        // Below an announcement that it has been handed, the headers are no longer the operator's word.
        for (uint256 i = 1; i < _charters.length; ++i) {
            Charter storage charter = _charters[i];
            if (charter.announcement == 0) continue;
            uint64 announcedAt = uint64(charter.from - CHARTER_DELAY);
            if (announcedAt > height && kept[announcedAt] == charter.announcement) height = announcedAt;
        }
        _checkDepth(ofOrder, height);
        if (_charters.length == 1 || (_charters.length > 1 && _charters[_charters.length - 1].era < ofOrder)) _dropVoidCharters();
    }

    function _numbered(uint64 number) private view returns (Charter storage) {
        require(number >= FIRST_CHARTER && number < nextCharter(), NotAttested(Verdict.Unknown));
        return _charters[number - FIRST_CHARTER];
    }

    function _noteEra(Claim memory c) private {
        if (c.era > _attestedEra && c.charter + 1 == nextCharter()) _attestedEra = c.era;
    }

    /// @dev Nodes refuse an order that returns to a charter which ended over a window ago, as in chain/charter_expiry.go. They do not
    /// count a stall, and may have lost the blocks that show it, so that charter's endorsement of this very order overrules this.
    /// The next charter's will do if its announcement is kept. A block of the era will not, since another order may have begun it.
    /// @param kept The lowest height whose hash the order or its headers name.
    function _checkDepth(uint64 ofOrder, uint256 kept) private view {
        uint256 endorsers = _endorsed[_ids[ofOrder]].charters;
        for (uint256 i = 1; i < _charters.length; ++i) {
            Charter storage next = _charters[i];
            // One that a later block has handed over may have been announced before that block's era.
            bool followsOrder = next.era > ofOrder || (next.era == ofOrder && next.announcement != 0);
            // solhint-disable-next-line not-rely-on-time
            if (followsOrder || block.timestamp - next.addedAt <= RETENTION || (endorsers > 0 && endorsers <= i)) return;
            require(kept + (endorsers > 0 ? CHARTER_DELAY : 0) >= next.from && _isKept(i), OrderTooDeep());
        }
    }

    function _dropVoidCharters() private {
        uint256 left = 0;
        while (left < _charters.length && _isKept(left)) ++left;
        while (_charters.length > left) _charters.pop();
    }

    /// @dev Says whether a hand-over of a later era gives an earlier charter another successor, and names signers that have
    /// over a third of the newest charter's power. One of those is honest, and its key is not retired. The caller checks the signature.
    function _hasLeftNewest(Claim memory c, bytes calldata attested) private view returns (bool) {
        if (c.charter < FIRST_CHARTER || uint256(c.charter) + 1 >= nextCharter()) return false;
        uint256 index = c.charter - FIRST_CHARTER;
        Charter storage newest = _charters[_charters.length - 1];
        if (c.era <= newest.era || c.nextRoll == _charters[index + 1].roll) return false;

        bytes32[] memory earlier = _keyHashes(_charters[index].members.code);
        bytes memory code = newest.members.code;
        bytes32[] memory keys = _keyHashes(code);
        uint256 power = 0;
        for (uint256 i = 0; i < keys.length; ++i) {
            for (uint256 signer = 0; signer < earlier.length; ++signer) {
                if (earlier[signer] != keys[i]) continue;
                if (Proofs.has(attested[Proofs.SIGNERS_AT:], signer)) power += uint64(uint256(_word(code, 1 + MEMBERS_AT + (i + 1) * MEMBER_SIZE - 32)));
                break;
            }
        }
        return 3 * power > newest.power;
    }

    function _keyHashes(bytes memory code) private pure returns (bytes32[] memory hashes) {
        hashes = new bytes32[]((code.length - 1 - MEMBERS_AT) / MEMBER_SIZE);
        for (uint256 i = 0; i < hashes.length; ++i) {
            uint256 key = 1 + MEMBERS_AT + i * MEMBER_SIZE;
            hashes[i] = keccak256(abi.encode(_word(code, key), _word(code, key + 32), _word(code, key + 64)));
        }
    }

    /// @dev Says whether a charter or an order that stands shows that an era has begun.
    function _hasBegun(uint64 ofEra) private view returns (bool shown) {
        for (uint256 i = 0; i < _charters.length; ++i) {
            shown = shown || _charters[i].era == ofEra;
        }
        for (uint256 i = 0; i < _orders.length; ++i) {
            shown = shown || _orders[i].branch == ofEra;
        }
        return shown && _fate(ofEra, 0, 0, false) == Verdict.Valid;
    }

    function _isSignedByOperator(bytes calldata order, uint256 index) private view returns (bool) {
        bytes calldata signature = order[order.length - 64:];
        bytes memory signed = bytes.concat("barge/1/order\x00", GENESIS, order[:order.length - 64]);
        return Ed25519.verify(_word(_charters[index].members.code, 1 + 48), signed, bytes32(signature), bytes32(signature[32:]));
    }

    /// @dev Returns a block's fate if a quorum of its charter has attested it.
    function _judge(bytes calldata attested, Claim memory c, Verdict fate) private view returns (Verdict) {
        if (fate == Verdict.Invalid) return fate;
        if (_charters.length == 0 || c.charter >= nextCharter()) return Verdict.Unknown;
        if (c.charter < FIRST_CHARTER) return _contradicted(fate);

        uint256 index = c.charter - FIRST_CHARTER;
        Charter storage charter = _charters[index];
        if (c.roll != charter.roll || c.height < charter.from || (index + 1 < _charters.length && c.height >= _charters[index + 1].from)) {
            // An order that was left out could void the charters that say otherwise.
            return c.era > _charters[_charters.length - 1].era ? Verdict.Unknown : _contradicted(fate);
        }
        return _isAttested(attested, charter) ? fate : Verdict.Invalid;
    }

    /// @dev A block that does not fit the charters is invalid, unless a lacking order may have voided those.
    function _contradicted(Verdict fate) private view returns (Verdict) {
        if (fate != Verdict.Valid) return fate;
        return _startsFate() == Verdict.Valid ? Verdict.Invalid : Verdict.LacksOrder;
    }

    /// @dev All orders count, since the newest may return to the branch of one that had been replaced.
    function _isKept(uint256 index) private view returns (bool) {
        if (index == 0) return _startsFate() != Verdict.Invalid;
        Charter storage charter = _charters[index];
        return charter.from <= CHARTER_DELAY || _fate(charter.era, uint64(charter.from - CHARTER_DELAY), charter.announcement, false) != Verdict.Invalid;
    }

    /// @dev That of the first charter's announcement. Nothing brings that charter back, so only an order that surely stands can void it.
    function _startsFate() private view returns (Verdict) {
        Charter storage charter = _charters[0];
        if (charter.from <= CHARTER_DELAY) return Verdict.Valid;
        (bool isGivenUp, uint64 branch) = _follow(FIRST_ANNOUNCED_IN, uint64(charter.from - CHARTER_DELAY), charter.announcement, true);
        if (isGivenUp) return Verdict.Invalid;
        return branch == FIRST_ANNOUNCED_IN || branch == FIRST_ERA ? Verdict.Valid : Verdict.LacksOrder;
    }

    /// @dev Unless it must be sure, it passes over the lacking orders since its first era. A hand-over cannot wait for those,
    /// since it may appoint the only operator that can sign them. The first era's order keeps no block from FIRST_HEIGHT on.
    function _fate(uint64 inEra, uint64 height, bytes32 hash, bool mustBeSure) private view returns (Verdict) {
        mustBeSure = mustBeSure || inEra < FIRST_ERA;
        (bool isGivenUp, uint64 branch) = _follow(inEra, height, hash, mustBeSure);
        if (isGivenUp) return Verdict.Invalid;
        if (inEra >= branch || !mustBeSure) return Verdict.Valid;
        return branch == FIRST_ERA ? Verdict.Invalid : Verdict.LacksOrder;
    }

    /// @dev Follows the orders back from the newest, each to the era of its kept block, as chain/fate.go does. The hash may be zero.
    function _follow(uint64 inEra, uint64 height, bytes32 hash, bool stopsAtGap) private view returns (bool isGivenUp, uint64 branch) {
        branch = era;
        for (uint256 i = _orders.length; i > 0 && _orders[i - 1].era > inEra; --i) {
            Order memory o = _orders[i - 1];
            if (o.era > branch) continue;
            if (o.era < branch && stopsAtGap) break;
            bytes32 kept = _kept[o.era][height];
            if (height > o.kept || inEra > o.branch || (hash != 0 && kept != 0 && hash != kept)) return (true, branch);
            branch = o.branch;
        }
    }

    function _isAttested(bytes calldata attested, Charter storage charter) private view returns (bool) {
        return _isSigned(bytes.concat("barge/1/attestation\x00", GENESIS, attested[:Proofs.CLAIM_SIZE]), attested[Proofs.CLAIM_SIZE:], charter);
    }

    /// @dev Says whether the signers have over two thirds of the power, and have all signed a message.
    /// @param sum signature 192 | length u8 | signers
    function _isSigned(bytes memory message, bytes calldata sum, Charter storage charter) private view returns (bool) {
        bytes calldata signers = sum[Proofs.SIGNATURE_SIZE + 1:];
        bytes memory code = charter.members.code;
        bytes32[8] memory keys;
        uint256 power = 0;
        unchecked {
            for (uint256 i = 0; i < signers.length; ++i) {
                uint256 member = 1 + MEMBERS_AT + i * 8 * MEMBER_SIZE;
                for (uint256 bits = uint8(signers[i]); bits != 0; (bits, member) = (bits >> 1, member + MEMBER_SIZE)) {
                    if (bits & 1 == 0) continue;
                    // Nobody can find the secret of a key that begins with 32 zeros.
                    if (member >= code.length || _word(code, member) == 0) return false;
                    power += uint64(uint256(_word(code, member + MEMBER_SIZE - 32)));
                    Bls.addKey(keys, code, member);
                }
            }
        }
        return 3 * power > 2 * uint256(charter.power) && Bls.verify(keys, message, sum[:Proofs.SIGNATURE_SIZE]);
    }

    /// @dev Keeps a roll as code, which costs a third as much as storage to write, and a hundredth to read. That holds 235 members.
    function _add(bytes memory roll, uint64 inEra, bytes32 announcement) private {
        // PUSH2 size, DUP1, PUSH1 10, PUSH0, CODECOPY, PUSH0, RETURN, and then the code to be returned.
        bytes memory creation = abi.encodePacked(hex"61", uint16(roll.length + 1), hex"80600a5f395ff3", hex"00", roll);
        address members;
        assembly ("memory-safe") {
            members := create(0, add(creation, 32), mload(creation))
        }
        require(members.code.length == roll.length + 1, CannotStoreRoll());
        uint64 power = 0;
        for (uint256 end = MEMBERS_AT + MEMBER_SIZE; end <= roll.length; end += MEMBER_SIZE) {
            power += uint64(uint256(_word(roll, end - 32)));
        }
        emit CharterAdded(nextCharter(), _u64(roll, 8));
        // solhint-disable-next-line not-rely-on-time
        _charters.push(Charter(sha256(roll), members, _u64(roll, 8), inEra, power, uint64(block.timestamp), announcement));
    }

    function _u64(bytes memory data, uint256 offset) private pure returns (uint64) {
        return uint64(bytes8(_word(data, offset)));
    }

    /// @dev The data must have 32 bytes from the offset on.
    function _word(bytes memory data, uint256 offset) private pure returns (bytes32 word) {
        assembly ("memory-safe") {
            word := mload(add(add(data, 32), offset))
        }
    }
}
