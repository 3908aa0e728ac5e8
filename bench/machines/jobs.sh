# shellcheck shell=bash
# parse_job BUILD:SCENARIO:SEED[:SECONDS] sets those four, and what the scenario consists of.
# The numbers of victims follow from $validators and $followers.
# shellcheck disable=SC2034,SC2154
parse_job() {
	IFS=: read -r build scenario seed seconds <<<"$1"
	local usual=105 faulty=$(((validators - 1) / 3)) loss='--loss 0.01' harbor='--traffic harbor --warmup 5s'
	local region='--cut tokyo --outage 90s --outage-at 2s' outage='--outage 60s --outage-at 5s'
	local americas="$outage --cut us-east,us-west"
	local gone="--kill-validators $((validators / 10)) --kill-followers $((followers / 10)) --kill-at 0s"
	local third="--rate 4.2 --kill-validators $faulty --kill-at 2s"
	pace=steady drain=6 flags='' cubic_alone=''
	case $scenario in
	steady) ;;
	eager) pace=eager ;;
	full) usual=90 drain=10 flags=--saturate ;;
	load[0-9]*) usual=40 flags="--rate ${scenario#load}" ;;
	f1cut | f1freeze | f1kill) drain=10 flags="--clients --entry-fault ${scenario#f1}" ;;
	f2) usual=115 flags=$region ;;
	f2loss) usual=120 flags="$region $loss" ;;
	f2cubic) usual=120 drain=10 flags="$region $loss" cubic_alone=yes ;;
	f3) usual=120 drain=10 flags=$americas ;;
	f3gone) usual=120 drain=10 flags="$americas $gone" ;;
	f3frozen) usual=120 drain=10 flags=$outage ;;
	f4) usual=75 drain=12 flags=$third ;;
	f5) flags=$loss ;;
	f5eager) pace=eager flags=$loss ;;
	flood) drain=12 flags="--flooding-validators $faulty" ;;
	stay) drain=12 flags="--flooding-validators $faulty --flooders-stay" ;;
	h1) usual=300 drain=30 flags="--flooding-validators $faulty --flooding-followers 5" ;;
	h1stay) usual=300 drain=30 flags="--flooding-validators $faulty --flooding-followers 5 --flooders-stay" ;;
	w2) pace=eager usual=85 drain=12 flags=$third ;;
	w2loss) pace=eager usual=85 drain=12 flags="$third $loss" ;;
	w3) pace=eager drain=10 flags='--proposer-fault freeze --fault-every 10s' ;;
	w4) pace=eager drain=12 flags="--flooding-validators $faulty --flooding-followers 5" ;;
	w5) pace=eager usual=110 drain=10 flags=$americas ;;
	w9) pace=eager usual=200 flags="--replace-validators $((validators / 3)),$validators" ;;
	a1) pace=eager usual=45 drain=12 flags=$harbor ;;
	a1double) pace=eager usual=45 drain=12 flags="$harbor --load 60 --overload" ;;
	r5at[0-9]*) pace=eager usual=180 drain=12 flags="$harbor --load ${scenario#r5at} --overload" ;;
	h5) pace=eager usual=85 drain=12 flags="$harbor --cut us-east,us-west --outage 30s --outage-at 5s" ;;
	swap) pace=eager usual=90 drain=12 flags="$harbor --replace-validators $((validators / 3))" ;;
	a1ordered) pace=eager usual=45 drain=12 flags="$harbor --ordered" ;;
	a1disks) pace=eager usual=45 drain=12 flags="$harbor --slow follower-disks" ;;
	a1cores) pace=eager usual=45 drain=12 flags="$harbor --slow follower-cores" ;;
	a2) pace=eager usual=70 drain=12 flags="$harbor --burst double,small,spike --burst-at 10s" ;;
	a3) pace=eager usual=45 drain=12 flags="$harbor --rolling 2s --clients" ;;
	a3dead) pace=eager usual=45 drain=12 flags="$harbor --kill-validators $faulty --kill-at 5s" ;;
	a4) pace=eager usual=45 drain=12 flags="$harbor --proposer-fault freeze --fault-every 15s" ;;
	a4entry) pace=eager usual=45 drain=12 flags="$harbor --entry-fault freeze --fault-every 15s --clients" ;;
	a5) pace=eager usual=60 drain=12 flags="$harbor --cut tokyo --outage 15s --outage-at 10s" ;;
	*)
		echo "there is no scenario '$scenario': see ${BASH_SOURCE[0]}" >&2
		return 2
		;;
	esac
	seconds=${seconds:-$usual}
	if ! [[ $seed =~ ^[0-9]+$ && $seconds =~ ^[0-9]+$ ]]; then
		echo "write a job as BUILD:SCENARIO:SEED[:SECONDS], not as $1" >&2
		return 2
	fi
	# The nodes get SETUP seconds to start and register the sequencers, and 6 to stop.
	setup=${SETUP:-15}
	takes=$((setup + seconds + drain + 6))
}
