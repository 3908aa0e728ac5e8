// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {Sha512} from "./Sha512.sol";

/// @title Ed25519 signatures, by the rules of ZIP 215, which Barge's nodes apply too
/// @dev It is needed only for the operator's orders, which are rare. So it is written to be short, and not cheap.
library Ed25519 {
    /// @dev In extended coordinates.
    struct Point {
        uint256 x;
        uint256 y;
        uint256 z;
        uint256 t;
    }

    uint256 private constant P = 2 ** 255 - 19;
    uint256 private constant ORDER = 2 ** 252 + 27742317777372353535851937790883648493;
    uint256 private constant D = 0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3;
    uint256 private constant ROOT_OF_MINUS_ONE = 0x2b8324804fc1df0b2b4d00993dfbd7a72f431806ad2fe478c4ee1b274a0ea0b0;
    bytes32 private constant BASE = 0x5866666666666666666666666666666666666666666666666666666666666666;

    /// @notice Says whether 8(sB - kA - R) is zero.
    function verify(bytes32 key, bytes memory message, bytes32 r, bytes32 s) internal pure returns (bool) {
        (Point memory minusKey, bool isKey) = _decode(key, true);
        (Point memory minusR, bool isR) = _decode(r, true);
        if (!isKey || !isR || _littleEndian(s) >= ORDER) return false;
        Point memory sum = _combine(_littleEndian(s), _challenge(bytes.concat(r, key, message)), minusKey);
        _add(sum, minusR);
        for (uint256 i = 0; i < 3; ++i) {
            _add(sum, sum);
        }
        return sum.x == 0 && sum.y == sum.z;
    }

    function _challenge(bytes memory data) private pure returns (uint256) {
        (bytes32 low, bytes32 high) = Sha512.hash(data);
        return addmod(mulmod(_littleEndian(high), type(uint256).max % ORDER + 1, ORDER), _littleEndian(low), ORDER);
    }

    /// @dev Returns s times the base plus k times a point.
    function _combine(uint256 s, uint256 k, Point memory point) private pure returns (Point memory sum) {
        (Point memory base,) = _decode(BASE, false);
        sum = Point(0, 1, 1, 0);
        for (uint256 bit = 1 << 252; bit > 0; bit >>= 1) {
            _add(sum, sum);
            if (s & bit != 0) _add(sum, base);
            if (k & bit != 0) _add(sum, point);
        }
    }

    /// @dev The formula is complete, so the two may be the same.
    function _add(Point memory sum, Point memory q) private pure {
        unchecked {
            uint256 a = mulmod(sum.y + (P - sum.x), q.y + (P - q.x), P);
            uint256 b = mulmod(sum.y + sum.x, q.y + q.x, P);
            uint256 c = mulmod(mulmod(sum.t, q.t, P), 2 * D, P);
            uint256 d = mulmod(2 * sum.z, q.z, P);
            (a, b, c, d) = (b + (P - a), d + (P - c), d + c, b + a);
            (sum.x, sum.y, sum.z, sum.t) = (mulmod(a, b, P), mulmod(c, d, P), mulmod(b, c, P), mulmod(a, d, P));
        }
    }

    function _decode(bytes32 encoded, bool negated) private pure returns (Point memory point, bool ok) {
        uint256 number = _littleEndian(encoded);
        uint256 y = number % 2 ** 255 % P;
        uint256 square = mulmod(y, y, P);
        square = mulmod(addmod(square, P - 1, P), _power(mulmod(D, square, P) + 1, P - 2), P);
        uint256 x = _power(square, (P + 3) / 8);
        if (mulmod(x, x, P) != square) x = mulmod(x, ROOT_OF_MINUS_ONE, P);
        if ((x % 2 != number >> 255) != negated) x = (P - x) % P;
        return (Point(x, y, 1, mulmod(x, y, P)), mulmod(x, x, P) == square);
    }

    function _power(uint256 base, uint256 exponent) private pure returns (uint256 result) {
        for (result = 1; exponent > 0; exponent >>= 1) {
            if (exponent & 1 != 0) result = mulmod(result, base, P);
            base = mulmod(base, base, P);
        }
    }

    function _littleEndian(bytes32 data) private pure returns (uint256 number) {
        for (uint256 i = 0; i < 32; ++i) {
            number |= uint256(uint8(data[i])) << (i << 3);
        }
    }
}
