package api

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

func TestWritesEvaluatePreconditions(t *testing.T) {
	const depotJSON = `{"circuits": [{"id": "main", "rating_amps": 7}]}`
	f := newFixture(t)
	f.startController("controller-1")
	f.putRule("cut", northCap)
	require.Equal(t, http.StatusOK, f.send("admin", "PUT /v1/depots/west", depotJSON).status)
	changedTopology := strings.Replace(f.send("admin", "GET /v1/topology", "").body, `"rating_amps":7`, `"rating_amps":6`, 1)
	// CURRENT stands for the ETag.
	for headers, expected := range map[string]struct{ existing, absent int }{
		`If-Match: CURRENT`:                       {200, 412},
		`If-Match: "999", "a,b" , CURRENT`:        {200, 412},
		`If-Match: "999"|If-Match: CURRENT`:       {200, 412},
		`If-Match: *`:                             {200, 412},
		`If-Match: "999"`:                         {412, 412},
		`If-Match: W/CURRENT`:                     {412, 412},
		`If-Match: "other"`:                       {412, 412},
		`If-None-Match: *`:                        {412, 200},
		`If-None-Match: "999", W/CURRENT`:         {412, 200},
		`If-None-Match: "999"`:                    {200, 200},
		`If-Match: CURRENT|If-None-Match: *`:      {412, 412},
		`If-None-Match: *, "1"`:                   {422, 422},
		`If-None-Match: `:                         {400, 400},
		`If-Unmodified-Since: Fri, 01 Jan 2027 `:  {400, 400},
		`If-Match: *|If-Unmodified-Since: future`: {200, 412},
	} {
		for _, resource := range []struct{ path, absentPath, body string }{
			{"/v1/rules/cut", "/v1/rules/absent", northCapJSON},
			{"/v1/depots/west", "/v1/depots/absent", depotJSON},
			{"/v1/topology", "", changedTopology},
		} {
			lines := strings.Split(strings.ReplaceAll(headers, "CURRENT", f.send("admin", "GET "+resource.path, "").header.Get("ETag")), "|")
			assert.Equal(t, expected.existing, f.send("admin", "PUT "+resource.path+"?dry_run=true", resource.body, lines...).status, "PUT %s %s", resource.path, headers)
			if resource.absentPath != "" {
				assert.Equal(t, expected.existing, f.send("admin", "DELETE "+resource.path+"?dry_run=true", "", lines...).status, "DELETE %s %s", resource.path, headers)
				assert.Equal(t, expected.absent, f.send("admin", "PUT "+resource.absentPath+"?dry_run=true", resource.body, lines...).status, "PUT %s %s", resource.absentPath, headers)
			}
		}
	}
}

func TestWritesWithoutAnETagRefusePreconditions(t *testing.T) {
	f := newFixture(t)
	version := f.putRule("cut", northCap)
	for _, header := range []string{`If-Match: "1"`, "If-None-Match: *"} {
		for route, body := range map[string]string{
			"POST /v1/rules:batch": `{"delete": ["cut"]}`, "POST /v1/tokens": `{"id": "t", "role": "viewer"}`, "DELETE /v1/tokens/viewer": "",
			"POST /v1/chargers/a/retire": "", "DELETE /v1/cluster/members/store-1": "",
		} {
			response := f.send("admin", route, body, header)
			assert.Equal(t, http.StatusBadRequest, response.status, route)
			assert.Contains(t, response.body, "not supported", route)
		}
	}
	assert.Equal(t, formatETag(version), f.send("viewer", "GET /v1/rules/cut", "").header.Get("ETag"))
}

func TestReadsEvaluatePreconditions(t *testing.T) {
	f := newFixture(t)
	entityTag := formatETag(f.putRule("cut", northCap))
	unmodified := f.send("viewer", "GET /v1/rules/cut", "", "If-None-Match: W/"+entityTag)
	assert.Equal(t, http.StatusNotModified, unmodified.status)
	assert.Equal(t, entityTag, unmodified.header.Get("ETag"))
	assert.Equal(t, http.StatusOK, f.send("viewer", "GET /v1/rules/cut", "", `If-None-Match: "999"`, "If-Match: "+entityTag).status)
	assert.Equal(t, http.StatusPreconditionFailed, f.send("viewer", "GET /v1/topology", "", `If-Match: "999"`).status)
	assert.Equal(t, http.StatusPreconditionFailed, f.send("viewer", "GET /v1/rules", "", "If-Match: "+entityTag).status)
	assert.Equal(t, http.StatusNotFound, f.send("viewer", "GET /v1/rules/absent", "", "If-Match: *").status)
}

func TestWriteAfterAPauseWaitsForTheClientsClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		detector := newPauseDetector()
		// The detector does not tick, as in a frozen process.
		time.Sleep(time.Minute)
		abandoned, cancel := context.WithTimeout(t.Context(), resumeDelay/2)
		defer cancel()
		require.ErrorIs(t, detector.checkAbandoned(abandoned), storeclient.ErrNotSaved)

		go detector.run(t.Context())
		time.Sleep(time.Minute)
		start := time.Now()
		require.NoError(t, detector.checkAbandoned(t.Context()))
		assert.Zero(t, time.Since(start))
	})
}

func TestEntityTagWithLeadingZerosMatchesNoVersion(t *testing.T) {
	f := newFixture(t)
	paddedTag := `"00` + formatETag(f.putRule("cut", northCap))[1:]
	assert.Equal(t, http.StatusPreconditionFailed, f.send("safety", "DELETE /v1/rules/cut", "", "If-Match: "+paddedTag).status)
}
